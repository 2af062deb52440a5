// What becomes of a replica whose keys the map gives to a successor, by a split or merge that it has missed.
//
// The successor usually lives, and the replica is a leftover. But if an operator has accepted the loss of a
// majority of disks, the replica may be the only copy. The map cannot tell which, so the hosts are asked.
//
//   Leaders of later shards vouch for all its keys    It is deleted.
//   A later replica has some of them                  Its leader cuts those off, as a shard of their own.
//   No host has a later replica of any of them        Its leader reclaims them, at a higher epoch.
//
// Unless an override has revived it, a confirmed leader has missed no fork, and later replicas of its keys
// are of another history. It then cuts nothing off for one without a leader, but disowns that if only a
// minority has it. For one with a leader, it is first set aside.
//
// Until then it serves nothing. Keys that it absorbed in the lost part of its log, and that no disk has any
// more, it takes on empty, but only once an operator has accepted their loss. So does the
// shard before one of which no disk has any copy. No shard spans the map and the ids, so the last of either
// makes a new, empty one in place of the other's first.
#pragma once

#include "catalog/catalog.h"
#include "catalog/routing/router.h"
#include "replication/restart/successors.h"
#include "shard/state/ledger.h"

namespace varde {

// To a shard's leader, which confirms that it leads.
struct OwnerRequest {
  static constexpr Verb kVerb = 112;
  using Reply = ShardInfo;
  Key key = 0;
};

// To any host, for its replicas that have some of these keys.
struct HoldingsRequest {
  static constexpr Verb kVerb = 113;
  using Reply = std::vector<ShardInfo>;
  KeyRange keys;
};

inline bool overlap(KeyRange a, KeyRange b) { return a.begin < b.end && b.begin < a.end; }

// The claims on any of the shard's keys that routes would follow rather than its own.
std::vector<ShardInfo> successors_of(const ShardInfo& shard, const ShardMap& map);

uint64_t epoch_beyond(uint64_t epoch, Random& random);  // For a Reclaim.

// Tells the router of later replicas of the shard's keys on any host that answers. One without a leader makes
// no claim of its own.
Task<> find_successors(Rpc& rpc, Router& router, Catalog& catalog, ShardInfo shard);

// The proof that lets a replica be deleted: confirmed leaders have all its keys, as of a later time. Its own
// group counts only if that has `dismissed` it.
enum class Replaced : uint8_t {
  no,
  but_not_here,  // This node's replica of a new owner has yet to get its keys.
  wholly
};
Task<Replaced> how_replaced(Rpc& rpc, Router& router, ShardInfo shard, bool dismissed);
Task<bool> is_replaced(Rpc& rpc, Router& router, ShardInfo shard, bool dismissed);  // Wholly.

// See replica::AskSuccessors.
Task<Result<replica::AskSuccessors::Reply>> ask_successors(Env& env, Router& router,
                                                           replica::AskSuccessors request);

// For a leader with successors. Empty if it must wait.
struct AnswerToSuccessors {
  std::optional<Command> command;         // A Split without its child, or a Reclaim.
  std::multimap<HostId, GroupId> strays;  // To be disowned, once the leader has been confirmed again.
};
Task<AnswerToSuccessors> answer_to_successors(Rpc& rpc, Router& router, Catalog& catalog, ShardInfo shard,
                                              bool has_every_fork);

// Where the next shard begins. The first comes after the last.
inline Key key_after(KeyRange keys) { return keys.end == kEndKey ? 0 : keys.end; }

// For any other leader, after an override: the epoch and end of the next shard's keys, if no disk has them.
Task<std::optional<command::Reclaim>> answer_to_neighbour(Rpc& rpc, Router& router, Catalog& catalog,
                                                          ShardInfo shard);

}  // namespace varde
