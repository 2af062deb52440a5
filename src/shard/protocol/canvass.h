// A canvass asks each host about all the shards that it leads. shard/README.md has the argument.
#pragma once

#include "map/feature/index_keys.h"
#include "shard/protocol/messages.h"

namespace varde {

// Tells whether some ranges cover every key exactly once, without listing them. Each adds the hash of its end
// and subtracts that of its beginning, so that neighbours cancel.
struct Coverage {
  std::array<uint64_t, 2> sum{};

  void add(KeyRange keys);
  void remove(KeyRange keys) { add({keys.end, keys.begin}); }
  void merge(const Coverage& other);
  [[nodiscard]] bool is_whole() const;
};

// Of a collection's live features. Copies count, and the bounds may be too large.
struct Totals {
  uint64_t features = 0;
  std::optional<GridBox> bounds;

  void merge(const Totals& other);
};

struct Canvassed {
  // The keys whose shards must be asked one by one. The rest of the answer is for all other keys.
  std::vector<KeyRange> rest;
  Key looked_to = kEndKey;  // All later keys are in `rest`, since a host had too many shards to name.
  std::map<CollectionId, Totals> totals;
  Traits traits;
  bool has_too_many_traits = false;
  bool is_surveying = false;  // A host needs more time for its shards' traits, so ask again.
  Coverage coverage;
  std::vector<KeyRange> led;  // If they are to be listed.
  std::set<HostId> silent;

  void merge(Canvassed other);
  void add(Traits more);
};

struct Question {
  static constexpr Verb kVerbOfTree = 124;
  using Reply = Canvassed;
  enum class Topic : uint8_t {
    shards,  // Which may have rows of the collections in the area. With `since`, only changes count.
    totals,
    traits,   // Of one collection, after every commit up to `at`.
    commits,  // Which may have one after `since` and up to `at`, whatever it changed.
  };

  Topic topic{};
  // Hosts make sure that they still lead, and that no commit in the area may be above their clocks.
  bool confirm = false;
  // Leaves a lock on the collections in the area. With `settles`, it is on everything.
  std::optional<Timestamp> at;
  bool settles = false;
  std::vector<CollectionId> collections;
  GridBox area = kEverywhere;
  std::optional<Timestamp> since;
  bool net = false;  // No history is needed between the two times.
  std::optional<OverlayView> overlay;
  Key from = 0;                // Earlier keys are of no interest.
  uint32_t most = UINT32_MAX;  // Shards for each host to name.
  bool lists = false;
  Key until = kEndKey;  // Later keys are of no interest.
  // Names the shards that have an older part pending, or a member that has not been told.
  struct Fence {
    uint64_t revision = 0;
    std::vector<HostId> told;  // In order. Empty if every host was.
  };
  std::optional<Fence> fence;
  Sought sought;       // Of one collection. A host may leave out the shards whose indexes have none of it.
  bool brief = false;  // As in host_tree.h.
  static constexpr std::tuple kAdded{Added{6, &Question::brief}};

  [[nodiscard]] SurveyRequest survey_of(Key key) const;  // The same question of traits, for one shard.
};

// Asks each host in which keys it has a sound vote, and with whom. shard/README.md says what that proves.
struct TeamsRequest {
  static constexpr Verb kVerbOfTree = 125;
  struct Reply {
    std::map<std::vector<HostId>, std::map<HostId, Coverage>> teams;  // By their voters, in order.

    void merge(Reply other);
    // Whether every key has a majority of its present voters among those who have answered.
    [[nodiscard]] bool has_every_majority() const;
  };
  bool brief = true;
};

// Asks a host for the traits that its replicas of these shards have, though nobody leads them. They may lack
// the last commits. The reply's `led` has their keys.
struct RemnantsRequest {
  static constexpr Verb kVerb = 86;
  using Reply = Canvassed;
  Key key = 0;
  std::set<GroupId> shards;
  CollectionId collection = 0;
  std::optional<OverlayView> overlay;
};

}  // namespace varde
