// The geometries that one commit changes, held against each other and against the features around them.
//
// What it reads becomes the commit's premises. So the shards' region locks keep any other commit from
// changing a geometry there between that reading and this commit, and of two that race, one reads the
// other's.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "coordinator/rules/encounters.h"
#include "coordinator/rules/junctions.h"
#include "map/geo/box_index.h"

namespace varde {

class Neighbourhood {
 public:
  explicit Neighbourhood(const Context& context) : context_(context) {}

  // The live version of that feature no longer counts. `written` is null if nothing takes its place.
  void replace(const FeatureKey& key, SharedSuspect written);
  void restore(const FeatureKey& key);  // Undoes that.
  Junctions& junctions(const Session& session) {
    return junctions_ ? *junctions_ : junctions_.emplace(context_, session);
  }
  [[nodiscard]] size_t size() const { return std::max(written_.size(), junctions_ ? junctions_->size() : 0); }
  [[nodiscard]] uint64_t digest() const {
    return digest_;
  }  // Of what has been replaced, and by which geometry.

  // After the last change, and before any of the calls below.
  Task<> prepare();
  [[nodiscard]] std::vector<GridBox> extent() const;
  Task<Result<Violations>> check(Timestamp at, Leeway leeway);
  // For one that had no violation at `since`, it looks only at what has changed.
  Task<Result<Violations>> check_changes(Timestamp since, Timestamp at, Leeway leeway);
  Task<std::vector<Change>> notes();  // As in Junctions.
  void add_premises(Timestamp at, std::vector<Premise>& premises) const;
  [[nodiscard]] std::map<CollectionId, std::vector<GridBox>> outline() const;  // A few boxes around those.

 private:
  // Part of a written geometry's cover.
  struct Patch {
    Key key = 0;
    GridBox box;
    uint32_t subject = 0;
    auto operator<=>(const Patch& other) const {
      return std::pair(key, subject) <=> std::pair(other.key, other.subject);
    }
    bool operator==(const Patch& other) const { return std::is_eq(*this <=> other); }
  };
  // Where another collection, or the same, is read.
  struct Zone {
    CollectionId collection = 0;
    GridBox box;
    double needed = 0;  // The size of the patches in it.
    size_t patches = 0;
  };

  Task<std::vector<Zone>> draw_zones(double slack, size_t most_patches);
  // The subjects below `end` whose covers touch the feature's.
  [[nodiscard]] std::vector<uint32_t> near(Feature feature, size_t end) const;
  void meet(CollectionId collection, Feature neighbour, Encounters& encounters);
  Task<Result<Violations>> conclude(Encounters& encounters, Timestamp at, Leeway leeway);

  const Context& context_;
  boost::unordered_flat_map<FeatureKey, SharedSuspect, FeatureKeyHash> written_;
  uint64_t digest_ = 0;
  bool prepared_ = false;
  std::vector<SharedSuspect> subjects_;
  std::vector<Patch> patches_;
  BoxIndex index_;  // Of the patches.
  std::vector<Zone> zones_, locked_;
  std::optional<Junctions> junctions_;
};

}  // namespace varde
