// What changes to the live map mean for a workspace, as far as one shard can tell.
#pragma once

#include "shard/protocol/overlay.h"
#include "shard/read/walk.h"
#include "shard/state/state.h"
#include "shard/vote/region_locks.h"

namespace varde {

enum class Effect : uint8_t {
  none,
  unclear,  // It has none, but a review of the stubs here cannot tell.
  merge,
  doubtful_merge,  // It may alter a search that saw the workspace's own version, or only stubs tell of it.
  clash,
};

// The searches that workspaces depend on, indexed once for all the reviews and votes that need them.
// Its owner calls note() for each commit, and forget() when rows arrive in any other way.
class Dependencies {
 public:
  // Nothing if the evaluator has missed something.
  std::optional<Deferred<QuerySet>> of(const Store& store, Layer layer, Timestamp at, Evaluator& evaluator);
  // Whether all of a workspace's are indexed, so that no vote will have to wait for that.
  bool prepare(const Store& store, WorkspaceId space, Evaluator& evaluator);

  void note(std::span<const Touch> committed);
  void forget() { latest_.clear(); }
  void expire(Instant now);

 private:
  struct Kept {
    Deferred<QuerySet> searches;
    Instant used;
  };
  std::map<Layer, Kept> latest_;
};

// What the classes here work with.
struct Tools {
  const Store& store;
  Dependencies& dependencies;
  Evaluator& evaluator;
  const ShardState& state;
};

// For a workspace as of one time. Answers are void if the evaluator has missed something.
class Effects {
 public:
  Effects(Tools tools, WorkspaceId space, Timestamp at = kLatest) : tools_(tools), space_(space), at_(at) {}

  void assume(const Query& search);  // In place of those that have notes in its collection.

  // Cheap, and false for most changes that have no effect. `image` is the old one or the new one.
  bool concerns(CollectionId collection, Feature image);
  std::vector<Query> reads_of(CollectionId collection, Feature image);  // Those that it matches.
  // Only a feature's home sees both images whole, so only there are they compared with an edit.
  Effect of(CollectionId collection, FeatureId id, std::optional<Feature> before,
            std::optional<Feature> after, bool at_home);
  // At the home of a feature whose change merges. Doubtful too if other shards may have such a search.
  bool merge_is_doubtful(CollectionId collection, Feature before, Feature after, KeyRange keys);
  // Whether a read may see a change to those fields of a feature that stays where it is.
  bool reads_any(CollectionId collection, Feature image, const FieldSet& changed);

 private:
  Effect of_change(CollectionId collection, FeatureId id, std::optional<Feature> before,
                   std::optional<Feature> after, bool at_home);
  using Found = FunctionRef<void(const Query&)>;
  // Whether the change alters a read. With `found`, it visits all that it alters.
  bool alters(CollectionId collection, std::optional<Feature> before, std::optional<Feature> after,
              std::optional<Found> found = {});
  std::shared_ptr<const QuerySet> searches_of(CollectionId collection);

  Tools tools_;
  WorkspaceId space_;
  Timestamp at_;
  std::map<CollectionId, Deferred<QuerySet>> searches_;
};

// The worst effect that a part's writes would have on a workspace.
class Impact {
 public:
  // One that is `unreviewed` may have edits of features that have moved out of its reach since its base.
  Impact(Tools tools, const Part& part, WorkspaceId space, bool unreviewed = false);
  std::optional<Effect> step();  // Nothing until it is known.

 private:
  void consider(CollectionId collection, FeatureId id, std::optional<Feature> after);

  Tools tools_;
  const Part& part_;
  Effects effects_;
  size_t next_write_ = 0;
  std::vector<std::pair<Layer, Walk>> walks_;  // Over the rows of a landing.
  Effect worst_ = Effect::none;
};

}  // namespace varde
