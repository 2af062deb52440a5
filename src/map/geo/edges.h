// A geometry's edges in a tree of boxes, to find how many lie near each other. That, and not their number,
// decides what it takes to judge the geometry. Walks spend() as they go.
#pragma once

#include "map/geo/geometry.h"

namespace varde {

class Edges {
 public:
  struct Contacts {
    size_t touches = 0;    // Pairs of edges with a point in common,
    size_t crossings = 0;  // and those of them where it is an end of neither.
  };

  explicit Edges(const Geometry& geometry);  // Which must outlive it.

  [[nodiscard]] size_t size() const { return starts_.size(); }
  // Other than between an edge and the next. It stops at `most` crossings.
  [[nodiscard]] Contacts contacts(size_t most) const;
  [[nodiscard]] Contacts contacts_with(const Edges& other, size_t most) const;
  // How many pairs of monotone chains a sweep from west to east holds at the same time.
  [[nodiscard]] size_t pairs_in_a_sweep() const;

 private:
  struct Branch {
    size_t level = 0, place = 0;
  };
  class Walk;

  std::vector<const Vertex*> starts_;     // Each edge ends at the next vertex, and has a length.
  std::vector<std::vector<Box>> levels_;  // From the leaves up.
};

}  // namespace varde
