// How a collection's coordinates lie on the earth. A stored point is where show() puts it, since that is what
// clients are told. Everything else here follows from that one direction.
#pragma once

#include "map/geo/projection.h"

namespace varde {

class Chart {
 public:
  Chart() = default;  // Of WGS 84.
  static Result<Chart> of(uint32_t epsg);

  [[nodiscard]] uint32_t epsg() const { return epsg_; }
  [[nodiscard]] const System& system() const { return system_; }
  [[nodiscard]] double largest_jump() const { return largest_jump_; }

  // To longitude and latitude.
  [[nodiscard]] std::optional<Vertex> show(const Vertex& stored) const { return showing_.apply(stored); }
  // The point that is shown at this longitude and latitude, if there is one. It is rounded to a tenth of a
  // micrometre or so, which makes place(show(p)) exactly p for every p that has no more decimals.
  [[nodiscard]] std::optional<Vertex> place(const Vertex& degrees) const;
  // False beyond the edge of the projection, where points are shown nowhere or on top of other points.
  [[nodiscard]] bool holds(const Vertex& stored) const;

  // A box around every point that the chart holds and shows in `degrees`, whose edges may pass 180.
  // It is the whole plane where the projection tears or ends, and absent if the chart holds no such point.
  [[nodiscard]] std::optional<Box> cover(const Box& degrees) const;
  // The other way: a box in degrees around all of a stored one. Absent if that passes the chart's edge.
  [[nodiscard]] std::optional<Box> around(const Box& stored) const;

 private:
  // In degrees of latitude: how far show(place(x)) may be from x.
  [[nodiscard]] double doubt() const;
  [[nodiscard]] std::optional<Box> shown_outline(const Box& stored) const;
  [[nodiscard]] std::optional<Box> cover_cell(const Box& cell, int halvings) const;
  [[nodiscard]] bool holds_nothing_near(const Box& degrees) const;

  Projection showing_, placing_;
  uint32_t epsg_ = kWgs84;
  System system_;
  double largest_jump_ = 0;
};

}  // namespace varde
