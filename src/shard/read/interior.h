// Tells which features lie well inside or outside a box in degrees, in a collection that is stored in another
// system. Those need not be converted vertex by vertex.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "map/feature/predicate.h"

namespace varde {

class Interior {
 public:
  explicit Interior(const Predicate& read);

  // The same read, or one that is cheaper and gives the same answer for this feature. Null if that is no.
  const Predicate* test_for(Feature feature);

 private:
  struct Block {
    uint32_t asked = 0;
    bool inside = false, outside = false;
  };

  const Predicate& read_;
  std::optional<Predicate> without_box_;
  boost::unordered_flat_map<Key, Block> blocks_;  // Squares of the grid.
};

}  // namespace varde
