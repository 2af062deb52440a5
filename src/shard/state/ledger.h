// A shard's replicated state apart from its rows, and the commands of its log.
#pragma once

#include <boost/container/deque.hpp>
#include <boost/container/flat_map.hpp>
#include <set>

#include "catalog/state/definitions.h"
#include "shard/protocol/kept.h"

namespace varde {

inline constexpr uint32_t kShardFormat = 1;  // Of checkpoints.

// A vote belongs to the key at which its part begins, and follows that key through splits and merges.
struct VoteKey {
  TxnId txn;
  Key key = 0;
  auto operator<=>(const VoteKey&) const = default;
};

struct VoteRecord {
  VoteKind kind{};
  Window window;
  std::vector<Key> others;  // Of a committed part: the parts that may still ask.
};

// They come nearly in order and go from the front, and a busy shard has a hundred thousand.
using Votes = boost::container::flat_map<VoteKey, VoteRecord, std::less<>,
                                         boost::container::deque<std::pair<VoteKey, VoteRecord>>>;

// Holds end by cluster time. A clock that leaps only cuts one short, which costs its owner a retry.
struct Hold {
  Timestamp taken{}, until{};
};

// Until a shard has all its share of a backup, it cannot tell which versions a revert needs.
enum class Restoring : uint8_t { never, under_way, ended };

struct Ledger {
  KeyRange keys;
  uint64_t epoch = 1;
  bool frozen = false;  // It is being handed to its left-hand neighbour, and serves nothing.

  Timestamp ceiling{};  // No leader has served a read above this.
  Timestamp newest{};   // Of every commit that wrote or read here.

  Votes votes;
  std::map<TxnId, std::shared_ptr<const Part>> prepared;
  Timestamp forgotten_below{};  // A transaction that started earlier gets no new vote.

  std::map<std::pair<WorkspaceId, bool>, Hold> holds;  // By SetHold's space and merges.

  // Workspaces that committed here and still have rows, in commit order.
  std::vector<std::pair<Timestamp, WorkspaceId>> landed;
  // Of the newest catalogue by which a workspace was dropped.
  uint64_t dropped_edition = 0;
  Timestamp dropped_horizon{};
  // An older catalogue than this lacks the pins of restored versions, so it must not be acted on.
  uint64_t restored_edition = 0;
  std::map<GroupId, Key> absorbed;  // Former neighbours, by the key to which they were handed.
  uint64_t declined_epoch = 0;  // The right-hand neighbour is never absorbed at this epoch or an older one.

  // Commits to workspaces whose staged rows this replica has yet to move there, in commit order.
  std::vector<std::pair<Timestamp, Staged>> deliveries;
  Definitions fence;
  std::map<WorkspaceId, Signature> signatures;  // Of what has landed, until this replica has folded it.
  Restoring restoring{};
  std::vector<KeyRange> lost;  // Taken on without their rows, by this shard or one that it has absorbed.
  static constexpr std::tuple kAdded{Added{2, &Ledger::deliveries}, Added{3, &Ledger::lost}};
};

namespace command {

// A copy of the live version that a write replaces, which spares each replica finding and reading its own.
struct Replaced {
  Timestamp begin{};
  BytesView feature;

  [[nodiscard]] Version version() const { return {Feature(feature), begin, kForever}; }
};
using AllReplaced = std::vector<std::optional<Replaced>>;  // By write. It may be shorter.

// A part without others commits at once.
struct Accept {
  TxnId txn;
  Window window;
  std::shared_ptr<const Part> part;
  AllReplaced replaced;
  // The leader has every retry record that began after this. So where it found none, a replica that cleans up
  // at its own pace need only look among the older ones.
  Timestamp retries_horizon = kForever;
  static constexpr std::tuple kAdded{Added{2, &Accept::retries_horizon}};
};
struct Refuse {
  VoteKey vote;
  VoteKind why{};
};
struct Finish {
  TxnId txn;
  std::optional<Timestamp> commit;
};
// Forgets the votes of transactions that started below `below`, except those prepared or in `keep`.
struct Forget {
  Timestamp below{};
  std::set<TxnId> keep;
};
struct RaiseCeiling {
  Timestamp to{};
};
// The leader has stopped reading, and read nothing above this. Its successor need not start any higher.
struct LowerCeiling {
  Timestamp to{};
};
struct SetHold {
  struct Terms {
    Key key = 0;
    WorkspaceId space = kLiveMap;
    Timestamp taken{};
    bool merges = false;
    Duration lease{};
  };
  Terms terms;
  Timestamp now{};
};
struct DropWorkspaces {
  std::vector<WorkspaceId> spaces;
  uint64_t edition = 0;
  Timestamp horizon{};
};
struct Split {
  Key at = 0;
  GroupId child = 0;
  uint64_t copy_bytes = 0;
  bool keeps_epoch = false;  // Neither part is to outrank the shards that the map has for its keys.
  // If so, this shard keeps all its keys, and the child begins empty with those that no disk has.
  struct Lost {
    KeyRange keys;
    uint64_t epoch = 0;
  };
  std::optional<Lost> lost;
  static constexpr std::tuple kAdded{Added{3, &Split::keeps_epoch}, Added{5, &Split::lost}};
};
struct Freeze {};
// Refuses an Absorb for good, after which the frozen shard may thaw.
struct Decline {
  Key key = 0;
  uint64_t epoch = 0;
};
struct Thaw {
  uint64_t epoch = 0;
};
// Takes in the frozen right-hand neighbour.
struct Absorb {
  Key key = 0;
  GroupId frozen = 0;
  uint64_t epoch = 0;
  Bytes ledger, rows;
  bool later_holds = false;  // Of a hold that both have, the one that ends later stays.
  static constexpr std::tuple kAdded{Added{3, &Absorb::later_holds}};
};
// Adds those of a backup's versions that reside here.
struct Restore {
  Key key = 0;
  BytesView versions;  // A list of LayerVersion, all whole.
  Timestamp at{};
  uint64_t edition = 0;
  uint64_t copy_bytes = 0;
  Restoring progress{};
  bool replaces_retries = false;  // The cluster may have refused a repeat while it was empty.
  static constexpr std::tuple kAdded{Added{2, &Restore::progress}, Added{4, &Restore::replaces_retries}};
};
struct Fence {
  Definitions definitions;
};
// Removes every row of the collections that the fence says are deleted.
struct DropCollections {
  uint64_t revision = 0;          // Nothing happens if the fence has moved on.
  std::set<CollectionId> spared;  // Those that can still be brought back.
  static constexpr std::tuple kAdded{Added{4, &DropCollections::spared}};
};

// Outranks successors that were lost with their disks, and takes on the keys up to `end`: see
// shard/reshape/supersession.h.
struct Reclaim {
  uint64_t epoch = 0;
  Key end = 0;
};

}  // namespace command

using Command =
    std::variant<command::Accept, command::Refuse, command::Finish, command::Forget, command::RaiseCeiling,
                 command::LowerCeiling, command::DropWorkspaces, command::Split, command::Freeze,
                 command::Absorb, command::SetHold, command::Restore, command::Decline, command::Thaw,
                 command::Fence, command::DropCollections, command::Reclaim>;

Ledger ledger_for(const command::Split::Lost& lost, const Ledger& parent);

// An entry starts with the cluster's format as its leader knew it. Replicas learn of a new format at
// different times, so only this number may decide by which format's rules a command is applied.
Bytes encode_command(const Command& command, Format format);
Command decode_command(BytesView bytes, Format known);
bool is_a_split(BytesView command);

}  // namespace varde
