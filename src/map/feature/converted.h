// A geometry that was written in another CRS than the stored one. Saving what was read must move nothing.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/effort.h"
#include "map/feature/feature.h"
#include "map/geo/area.h"

namespace varde {

// The stored vertices of some features, by where a client was shown them. Any thread may use it.
class ShownVertices {
 public:
  explicit ShownVertices(const Projection& showing) : showing_(showing) {}
  void add(Feature feature);
  [[nodiscard]] const Vertex* find(const Vertex& shown) const;

 private:
  Projection showing_;
  boost::unordered_flat_map<std::pair<double, double>, Vertex> stored_;
};

class Converted {
 public:
  static Result<Converted> of(Geometry sent, const Frame& frame);

  [[nodiscard]] const Projection& showing() const {
    return showing_;
  }  // From storage to the CRS that it came in.
  // What is to be stored in place of `before`. A vertex that was sent exactly as a known one is shown is that
  // one, bit for bit. Any other is put so that it will be shown where it was sent.
  [[nodiscard]] Geometry settled(std::optional<Feature> before, const ShownVertices& known) const;

 private:
  Projection showing_;
  Path sent_;  // East first.
  Geometry placed_;
};

inline Duration cost_to_convert(size_t feature_bytes) { return per_kilobyte(100us, feature_bytes); }

Error no_place_for(const Vertex& east_first, uint32_t from, uint32_t to);

}  // namespace varde
