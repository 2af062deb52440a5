// Several known vertices may round to the same numbers. Which of them QGIS has sent then follows from the
// vertices before and after it, since a piece of a split runs along the edges of the old shape.
#pragma once

#include <boost/container/static_vector.hpp>
#include <map>
#include <set>

#include "map/feature/feature.h"

namespace varde::api {

using Cell = std::pair<double, double>;  // A vertex as it is sent.

class Trails {
 public:
  // A known vertex, and what QGIS would send for it.
  struct Known {
    Cell cell;
    Vertex vertex;
  };
  using KnownPath = std::vector<std::optional<Known>>;  // Without the vertices that were not sent.

  // A feature's present version goes first, and then the one before it.
  void add(FeatureId id, const std::vector<KnownPath>& shape);
  // The known vertex for each of the path's, if its cell has any. Fails where nothing tells
  // apart two that features have now, and that lie further apart than `unnoticed`.
  [[nodiscard]] Result<std::vector<std::optional<Vertex>>> follow(const Path& sent, bool is_ring,
                                                                  double unnoticed) const;

 private:
  using Bits = std::array<uint64_t, 3>;
  enum class Fate : uint8_t { made, given_up, kept };  // In its feature's last change. The likeliest first.
  static constexpr size_t kMostChoices = 8;
  using Choices = boost::container::static_vector<Vertex, kMostChoices>;

  static Bits bits_of(const Vertex& vertex) { return std::bit_cast<Bits>(vertex); }
  static void offer(Choices& choices, const Vertex& vertex);
  void link(const Known& from, const Known& to);
  [[nodiscard]] Fate fate_of(const Vertex& vertex) const;
  [[nodiscard]] Vertex likeliest(const Choices& choices) const;
  [[nodiscard]] std::optional<Vertex> step(std::optional<Vertex> before, const Vertex& from, Cell to) const;
  [[nodiscard]] bool are_distinct(const Choices& choices, double unnoticed) const;
  [[nodiscard]] std::optional<Vertex> exit_of(Cell from, Cell to) const;

  struct Versions {
    size_t count = 0;
    std::map<Bits, Known> present;
  };
  std::map<FeatureId, Versions> features_;
  std::set<Bits> present_;
  std::map<Bits, Fate> fates_;
  std::map<Cell, Choices> cells_;
  std::map<Cell, Vertex> made_;
  std::map<std::pair<Bits, Cell>, Choices> steps_;  // Where the edges from a vertex into a cell end.
  std::map<std::pair<Cell, Cell>, Choices> exits_;  // Where the edges from a cell into another begin.
};

}  // namespace varde::api
