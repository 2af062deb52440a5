// When a node may be drained or removed. The catalogue's leader decides that before it proposes the command,
// since the shard map lags behind the groups, and a node that is barred never returns.
//
// A host that knows a node to be draining starts no move to it. So the node is free to go once the leader of
// every shard, knowing that, has reported that the shard is not on the node and is not changing its members.
#pragma once

#include "catalog/leader/census.h"

namespace varde::catalog {

// Whether the move would give a shard with these voters to a node that is draining or has been removed.
bool adds_a_leaver(const CatalogState& state, const Move& move, const std::vector<HostId>& voters);

// Errc::unprocessable if too few of the other nodes are up to take a living node's replicas.
Status check_successors(const CatalogState& state, const Census& census, NodeId node);

// The first shard that may be on the node or on its way there, for all that its leader has said since it had
// `edition`, in which the node was draining.
std::optional<GroupId> shard_that_may_need(const CatalogState& state, const Census& census, NodeId node,
                                           uint64_t edition);

// Whether some group has the five replicas that bear two lost disks. No drain takes that away.
bool keeps_five(const CatalogState& state);

// As replica_count(), but groups begin to grow to five only while five nodes are up. Otherwise the successor
// of a dead node would make that node indispensable.
uint32_t replicas_to_place(const CatalogState& state, const Census& census);

bool is_on_node(const std::vector<HostId>& hosts, NodeId node);

}  // namespace varde::catalog
