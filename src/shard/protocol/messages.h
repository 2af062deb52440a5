// What coordinators and other shards ask of a shard's leader. Each request goes to the owner of its `key`.
// Nothing here is ever stored.
#pragma once

#include "base/rpc/rpc.h"
#include "catalog/routing/shard_info.h"
#include "catalog/state/definitions.h"
#include "catalog/state/tears.h"
#include "map/feature/predicate.h"
#include "map/feature/traits.h"
#include "map/geo/fixed_conversion.h"
#include "replication/group.h"
#include "shard/protocol/kept.h"

namespace varde {

struct ReadTime {
  enum class Mode : uint8_t {
    exact,    // At `at`.
    current,  // At the leader's clock, or at `at` if that is later.
    fresh,    // Likewise, and above every commit that was acknowledged before the request.
    peek,     // The newest versions, with no lock and no promise: a guess that a vote will check.
  };
  Mode mode{};
  Timestamp at{};
  // An exact time that a coordinator hopes is fresh. If not, a leader answers a search with Errc::stale.
  bool is_a_guess = false;
  static constexpr Format kGuessFormat = 4;
  static constexpr std::tuple kAdded{Added{kGuessFormat, &ReadTime::is_a_guess}};

  static ReadTime exactly(Timestamp at) { return {Mode::exact, at}; }
};

struct SearchReply {
  Bytes rows;  // By position if the request says so, and otherwise in no set order.
  uint32_t count = 0;
  uint64_t digest = 0;
  Timestamp at{};
  bool stubs = false;     // Some rows are stubs, which may or may not match. The digest is then void.
  bool more = false;      // A limit left matches out.
  Key end = 0;            // Otherwise the answer is complete up to here.
  uint32_t withheld = 0;  // The size of the next row, if that is why the reply ends.
  // For compact rows, which do not tell these:
  Position last;             // The highest, unless the reply is the whole answer.
  std::vector<Seen> roster;  // Complete if there are no more than kRosterFeatures.
  // For a search by distance, whose rows come by rank. With `more`, it is complete below the rank `last`.
  std::vector<Key> distances;
  Key begin = 0;      // With `end`, the keys that it speaks for.
  bool gaps = false;  // History is kept for only a part of the area.
  // Also for a count: features that may match, and that the caller has to fetch. With the least rank of each.
  std::vector<Position> unsure;
  bool popular = false;  // The shard is searched so often that its followers should help.
  uint8_t load = 0;      // Of the host that answered, as in base/promptness.h.
  static constexpr Format kLoadFormat = 6;
  static constexpr std::tuple kAdded{Added{2, &SearchReply::withheld},
                                     Added{kLoadFormat, &SearchReply::load}};
};

struct SearchRequest {
  static constexpr Verb kVerb = 64;
  static constexpr bool kSheddable = true, kCancellable = true;
  using Reply = SearchReply;
  Key key = 0;
  FeatureId first_id;  // With `key`, the first position wanted.
  Key end = kEndKey;
  Layer::Kind kind{};
  Query query;
  ReadTime time;
  std::optional<OverlayView> overlay;
  uint32_t limit = 0;
  uint32_t max_bytes = 0;  // The row that passes this is the last.
  bool bulky = false;      // It continues a large answer, and lets other requests go first.
  bool ordered = false;
  uint32_t max_row_bytes = 0;  // Unless it is zero, a larger row is withheld. At least `max_bytes`.
  std::optional<Witness> witness;
  GroupId replica = 0;   // Unless it is zero, a follower in this group may answer, at a time a little past.
  bool compact = false;  // As in compact_rows.h, which has no stubs. If there are any, the rows are void.
  struct Nearest {
    Nearness near;
    Position from;  // A rank.
  };
  std::optional<Nearest> nearest;  // Of all the shard's rows, copies included. They are never compact.
  bool tally = false;              // Only their count, digest and roster.
  // For a replica on the coordinator's own host. Both outlive the call.
  struct Compiled {
    static constexpr bool kLeftOutOfEncoding = true;
    using Widen = FunctionRef<bool(size_t bytes)>;
    Compiled(const Predicate* read = nullptr, const Widen* widen = nullptr) : predicate(read), widen(widen) {}
    const Predicate* predicate;  // The query's.
    const Widen* widen;          // Asks for room for more than `max_bytes`.
  };
  Compiled compiled;
  static constexpr std::tuple kAdded{Added{2, &SearchRequest::max_row_bytes}};

  [[nodiscard]] bool needs_witness() const { return time.mode == ReadTime::Mode::fresh || time.is_a_guess; }
  // A reply of that size takes the loop about a millisecond.
  [[nodiscard]] size_t widest() const { return std::max<size_t>(max_bytes, compiled.widen ? 4 << 20 : 0); }
};

// A region lock on a whole shard, and what a follower needs to answer beneath it: every commit to these keys
// at or below `until` is in the group's log up to `index`, or else is one of the unsettled parts.
// That is true for ever, whoever leads.
struct Grant {
  struct Unsettled {
    Timestamp earliest{};
    GridBox bounds;  // Of what it writes to the map.
  };
  GroupId group = 0;
  KeyRange keys;
  Timestamp until{};
  uint64_t index = 0;
  std::vector<Unsettled> unsettled;
};

// The grant covers every commit that was acknowledged before the request. None if the leader cannot give one
// now.
struct GrantRequest {
  static constexpr Verb kVerb = 79;
  using Reply = std::optional<Grant>;
  Key key = 0;
  HostId follower = kNoHost;
  std::optional<Witness> witness;

  [[nodiscard]] static bool needs_witness() { return true; }
};

// From a leader of format 5, unasked.
struct Granted {
  static constexpr Verb kVerb = 80;
  Grant grant;
};

struct Row {
  Bytes bytes;
  Timestamp version{};
  [[nodiscard]] Feature feature() const { return Feature(bytes); }
};

// Reads rows at their homes. The reply covers as many from the front as the shard owns.
struct FetchRequest {
  static constexpr Verb kVerb = 65;
  struct Wanted {
    RowKey row;
    std::optional<Timestamp> at;  // Instead of `time`.
  };
  struct Found {
    std::optional<Row> row;
    bool unknown = false;  // It is absent, but its history is not kept here, so it may have existed.
  };
  struct Reply {
    std::vector<Found> found;
    Timestamp at{};
    uint32_t withheld = 0;  // The size of the next row, if that is why the reply ends.
    static constexpr std::tuple kAdded{Added{5, &Reply::withheld}};
  };
  Key key = 0;
  std::vector<Wanted> wanted;
  ReadTime time;
  std::optional<Witness> witness;
  bool for_mending = false;    // A shard answers no other until its rows have been compared.
  uint32_t max_row_bytes = 0;  // Unless it is zero, a larger row is withheld. Not before format 5.
  static constexpr std::tuple kAdded{Added{2, &FetchRequest::witness}, Added{4, &FetchRequest::for_mending},
                                     Added{5, &FetchRequest::max_row_bytes}};

  [[nodiscard]] bool needs_witness() const { return time.mode == ReadTime::Mode::fresh; }
};

// Asks for a fresh timestamp for an area. With `settle`, it instead keeps later commits above that time.
struct StampRequest {
  static constexpr Verb kVerb = 66;
  struct Reply {
    Timestamp at{};
    Key end = 0;
  };
  Key key = 0;
  GridBox area;
  std::optional<Timestamp> settle;
  std::optional<Witness> witness;
  static constexpr std::tuple kAdded{Added{2, &StampRequest::witness}};

  [[nodiscard]] bool needs_witness() const { return !settle; }
};

// Durable before it is sent, and never changed except from `accepted` to `committed` or `aborted`.
struct Vote {
  using Kind = VoteKind;
  Kind kind{};
  Window window;
  std::string detail;
  std::optional<ShardInfo> shard;   // If the coordinator's map was out of date.
  std::optional<RowKey> contended;  // If it lost to another writer of this row.
  std::optional<Key> held;          // If a hold stopped one of several parts: where that begins.
  bool stuck = false;               // The commit in its way cannot be finished for now.
  static constexpr std::tuple kAdded{Added{2, &Vote::stuck}};
};

// Without a part it is an inquiry: a shard that has not voted refuses for good.
struct VoteRequest {
  static constexpr Verb kVerb = 67;
  using Reply = Vote;
  Key key = 0;
  TxnId txn;
  std::shared_ptr<const Part> part;
  std::optional<Timestamp> expiry;  // See base/rpc/unkeyed.h.
  bool has_a_queue = false;         // Other commits wait for this one, perhaps at another shard.
  Format planned_under = 0;         // From kPlannedFormat on. See shard/protocol/old_plans.h.
  static constexpr Format kPlannedFormat = 7;
  static constexpr std::tuple kAdded{Added{3, &VoteRequest::expiry}, Added{4, &VoteRequest::has_a_queue},
                                     Added{kPlannedFormat, &VoteRequest::planned_under}};
};

// A refused commit waits with these two, and so is in nobody's way. They reply whether the wait is over, and
// soon enough that the router does not take them for lost.
inline constexpr Duration kLongestWait = 400ms;

// Queues at a contended row's home.
struct TurnRequest {
  static constexpr Verb kVerb = 77;
  using Reply = bool;
  Key key = 0;
  RowKey row;
  Timestamp first_tried{};
  bool leave = false;
};

// Waits for the holds that stop a part.
struct ClearanceRequest {
  static constexpr Verb kVerb = 78;
  using Reply = bool;
  Key key = 0;
  std::shared_ptr<const Part> part;
};

struct FinishRequest {
  static constexpr Verb kVerb = 68;
  using Reply = Done;
  Key key = 0;
  TxnId txn;
  std::optional<Timestamp> commit;
};

// The start of the oldest transaction that is still prepared here, or kForever.
struct OldestPreparedRequest {
  static constexpr Verb kVerb = 69;
  using Reply = Timestamp;
  Key key = 0;
};

// A change seen only as a stub, and the workspace's reads that it may affect.
struct Doubt {
  CollectionId collection = 0;
  FeatureId id;
  std::vector<Query> reads;
};

// Where a review goes on. It holds only for the shard as it was in that epoch, whoever leads it.
struct ReviewPlace {
  KeyRange keys;
  uint64_t epoch = 0;
  bool among_edits = false;  // Which come after all the changes.
  CollectionId collection = 0;
  GridBox area;  // Positions depend on it, and another leader may reckon it otherwise.
  Position position;
  Timestamp version{};
};

// Compares the live map at `since` and at `up_to`, for the overlay as it was at `overlay_at`.
struct ReviewRequest {
  static constexpr Verb kVerb = 70;
  static constexpr Format kPartsFormat = 5;
  static constexpr bool kCancellable = true;
  struct Reply {
    std::vector<Finding> findings;
    std::vector<Doubt> doubts;
    Key end = 0;
    std::optional<ReviewPlace> next;  // If it is not complete. It has then got further.
    static constexpr std::tuple kAdded{Added{kPartsFormat, &Reply::next}};
  };
  Key key = 0;
  WorkspaceId space = kLiveMap;
  Timestamp overlay_at{}, since{}, up_to{};
  bool older_edits = false;     // Edits that rest on something older than the base clash too.
  std::optional<Query> search;  // Only what touches this dependency, which has no notes.
  bool in_parts = false;        // A long review may end early.
  std::optional<ReviewPlace> from;
  static constexpr std::tuple kAdded{Added{2, &ReviewRequest::older_edits}, Added{4, &ReviewRequest::search},
                                     Added{kPartsFormat, &ReviewRequest::in_parts}};
};

struct DependenciesRequest {
  static constexpr Verb kVerb = 71;
  struct Reply {
    std::vector<std::pair<Layer, Bytes>> notes;
    Key end = 0;
  };
  Key key = 0;
  WorkspaceId space = kLiveMap;
  Timestamp at{};
};

// Makes writes that would clash with a workspace wait. A zero lease releases it.
struct HoldRequest {
  static constexpr Verb kVerb = 72;
  struct Reply {
    Key end = 0;
  };
  Key key = 0;
  WorkspaceId space = kLiveMap;
  Timestamp taken{};    // Of two holds, the older wins.
  bool merges = false;  // The commit's own hold, which instead stops writes that would need merging.
  Duration lease{};
};

// Answered once the shard refuses parts that were planned under older definitions, and has none pending.
struct FenceRequest {
  static constexpr Verb kVerb = 100;
  struct Reply {
    Key end = 0;
  };
  Key key = 0;
  Definitions definitions;
};

// From format 3: whether the fence has a change after that revision, to the collection or else to any.
struct RevisionRequest {
  static constexpr Verb kVerb = 106;
  struct Reply {
    bool changed = false;
  };
  Key key = 0;
  uint64_t revision = 0;
  std::optional<CollectionId> collection;
};

struct SummaryRequest {
  static constexpr Verb kVerb = 73;
  struct Reply {
    uint64_t features = 0;
    std::optional<GridBox> bounds;
    Key end = 0;
  };
  Key key = 0;
  CollectionId collection = 0;
};

// The traits of a collection's features after every acknowledged commit, or as a workspace has them at `at`.
struct SurveyRequest {
  static constexpr Verb kVerb = 85;
  struct Reply {
    Traits traits;
    Key end = 0;
  };
  Key key = 0;
  CollectionId collection = 0;
  std::optional<OverlayView> overlay;
  Timestamp at{};
};

// Makes `key` the first key of a shard.
struct SplitRequest {
  static constexpr Verb kVerb = 74;
  using Reply = Done;
  Key key = 0;
};

// Whether the shard would take in a right-hand neighbour of this size.
struct MergeOffer {
  static constexpr Verb kVerb = 75;
  using Reply = bool;
  Key key = 0;
  uint64_t features = 0, bytes = 0;
};

// Hands a frozen shard to its left-hand neighbour. Errc::conflict if that will never take it.
struct AbsorbRequest {
  static constexpr Verb kVerb = 76;
  using Reply = ShardInfo;
  Key key = 0;
  GroupId frozen = 0;
  uint64_t epoch = 0;
  Bytes ledger, rows;
};

}  // namespace varde
