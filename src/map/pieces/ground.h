// Whether ground has passed from one feature to another, as in a split or a join. docs/guides/pieces.md has
// the rule. Only lines and polygons have ground.
#pragma once

#include <map>
#include <memory>
#include <span>

#include "map/feature/feature.h"
#include "map/geo/box_index.h"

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
  [[nodiscard]] GridBox box() const;
  // The kinds with which a feature of one of these can exchange ground.
  static uint8_t partners_of(uint8_t kinds);
};
using SharedReshaping = std::shared_ptr<const Reshaping>;

// `heir` has ground that `source` had.
struct Transfer {
  FeatureId source, heir;
  auto operator<=>(const Transfer&) const = default;
};

bool has_ground(Feature feature);                                                // Perhaps. It is cheap.
bool moves_ground(std::optional<Feature> before, std::optional<Feature> after);  // Likewise.
// Whether they have a stretch or an area in common. True if either has no geometry. It calls spend().
bool share_ground(Feature a, Feature b);
// Whether more than half of it lies on none of the others. It calls spend().
bool lies_mostly_off(Feature one, std::span<const Feature> others);
// Likewise, whether more of it does than rounding would explain.
bool lies_partly_off(Feature one, std::span<const Feature> others);

// The features that may lie on what one other feature has lost or gained.
struct Suspicion {
  SharedReshaping whole;
  std::vector<SharedReshaping> parts;       // They are added or deleted.
  std::vector<SharedReshaping> neighbours;  // They stay, and so does the whole.

  [[nodiscard]] size_t size() const { return parts.size() + neighbours.size(); }
  [[nodiscard]] Duration cost() const;
  [[nodiscard]] std::vector<Transfer> links() const;  // It calls spend().
};

// For each feature that stays, the others that stay and have a new vertex on its former line or outline.
using Neighbours = std::map<FeatureId, std::vector<SharedReshaping>>;
Neighbours neighbours_among(std::span<const SharedReshaping> all);  // It calls spend().
Duration cost_to_find_neighbours(const Reshaping& one);

// Finds the suspicions among the features of one change to one collection.
class Recogniser {
 public:
  explicit Recogniser(Neighbours neighbours) : neighbours_(std::move(neighbours)) {}

  static Key place_of(const Reshaping& one) { return first_key(one.box()); }
  void add(SharedReshaping one);                                // In the order of their places.
  [[nodiscard]] Suspicion around(SharedReshaping whole) const;  // Once all are added.

 private:
  Neighbours neighbours_;
  std::vector<SharedReshaping> parts_;
  BoxIndex index_;
};

}  // namespace varde
