// A redrawn road may run along a neighbour's old course, and so take its ground (docs/guides/pieces.md). The
// answer "mine" then reaches beyond an edit's own writes. This reads the listings as an editor would, and
// takes from them only what the manual promises, so that the oracle still objects to anything else. Whether
// two roads share ground it works out from the generator, and does not take from the server.
#pragma once

#include <map>

#include "bench/tablet.h"

namespace varde::bench {

class Families {
 public:
  explicit Families(const Map& map) : map_(map) {}

  void read(BytesView conflicts);  // A page of a listing that is answered with "mine".

  // The roads whose shape was contested in a family, by number. Each gets back the shape that the edit saw.
  std::map<uint64_t, FeatureId> take_contested() { return std::exchange(contested_, {}); }
  // Of a road that the edit has taken ground from, or given it to.
  [[nodiscard]] bool has_met_a_fix() const { return has_met_a_fix_; }

 private:
  const Map& map_;
  std::map<uint64_t, FeatureId> contested_;
  bool has_met_a_fix_ = false;
};

}  // namespace varde::bench
