// Whether ground has passed from one feature to another, as in a split or a join. docs/guides/pieces.md has
// the rule. Only lines and polygons have ground.
#pragma once

#include <map>
#include <memory>
#include <span>

#include "map/feature/feature.h"

namespace varde {

// What one change did to a feature's geometry.
struct Reshaping {
  // The box of one that is shifted has moved, and kept its size.
  enum Kind : uint8_t { added = 1, deleted = 2, reshaped = 4, shifted = 8 };

  FeatureId id;
  std::optional<Bytes> before, after;

  static Kind kind_of(std::optional<Feature> before, std::optional<Feature> after);
  [[nodiscard]] Kind kind() const {
    return kind_of(std::optional<Feature>(before), std::optional<Feature>(after));
  }
  [[nodiscard]] GridBox box() const;  // With all that is near it.
  // The kinds with which a feature of one of these can exchange ground.
  static uint8_t partners_of(uint8_t kinds);
};
using SharedReshaping = std::shared_ptr<const Reshaping>;

// `heir` has ground that `source` had.
struct Transfer {
  FeatureId source, heir;
  auto operator<=>(const Transfer&) const = default;
};
enum class Tie : uint8_t {
  doubtful,  // A guess, which may only ask.
  sure,
  whole,  // Sure, and the source's sure heirs stand for all that it has lost.
};
using Transfers = std::map<Transfer, Tie>;

bool has_ground(Feature feature);                                                // Perhaps. It is cheap.
bool moves_ground(std::optional<Feature> before, std::optional<Feature> after);  // Likewise.

// Among the features of one change to one collection. Its work and its result grow only in step with the
// change: what would take more is in doubt. It calls spend().
Transfers find_ties(std::span<const SharedReshaping> change);
Duration cost_to_find_ties(const Reshaping& one);

}  // namespace varde
