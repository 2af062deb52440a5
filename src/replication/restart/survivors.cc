#include "replication/restart/survivors.h"

#include <spdlog/spdlog.h>

#include "replication/group/hub.h"
#include "replication/group/new_id.h"

namespace varde::replica {
namespace {

constexpr Duration kAnswerTime = 1s;

// A later copy is about to replace this host's, and has only the keys that the group has kept.
Task<> keep_for_lost_children(Hub& hub, GroupId id, Instant deadline) {
  const GroupId copy = new_group_id(hub.env.random());
  for (Replica* replica = nullptr; (replica = hub.find(id)) != nullptr; co_await sleep(hub.env, 20ms)) {
    const bool has_successors = hub.listed_after(copy, replica->claim(), 0).has_value();
    if (replica->leader() != kNoHost || replica->is_copied || !has_successors) co_return;
    if (replica->base().checkpoint && replica->core().log().holds(replica->base().at)) {
      replica->is_copied = true;
      hub.add_copy(copy, *replica);
      spdlog::info("shard {} keeps what shard {} had before its split", copy, id);
      co_return;
    }
    if (hub.env.now() >= deadline) co_return;
    replica->request_checkpoint();
  }
}

Task<Result<LaterCopies::Reply>> answer(Hub& hub, LaterCopies request) {
  const Instant deadline = hub.env.now() + kAnswerTime / 2;
  LaterCopies::Reply later;
  for (const auto& [id, copy] : request.copies) {
    const Replica* replica = hub.find(id);
    if (replica == nullptr) continue;
    const raft::Log& log = replica->core().log();
    if (log.members().votes(hub.self) && log.members().version > copy.members_version &&
        log.last() > copy.last)
      later.insert(id);
    if (log.members().version < copy.members_version && log.last() < copy.last)
      co_await keep_for_lost_children(hub, id, deadline);
  }
  co_return later;
}

}  // namespace

void serve_survivors(Hub& hub) {
  hub.rpc.serve<LaterCopies>(
      [&hub](HostId /*from*/, LaterCopies request) { return answer(hub, std::move(request)); });
}

Task<> defer_to_later_survivors(Hub& hub) {
  LaterCopies request;
  for (const auto& [id, replica] : hub.replicas()) {
    const raft::Core& core = replica->core();
    if (!core.blank() && core.leader() == kNoHost && !replica->lone())
      request.copies[id] = {core.log().members().version, core.log().last()};
  }
  if (request.copies.empty() || hub.options.directory == nullptr || hub.rpc.cluster_format() < 3) co_return;
  std::vector<Task<Result<LaterCopies::Reply>>> calls;
  for (const HostId host : hub.options.directory->acquaintances())
    calls.push_back(hub.rpc.call(host, request, kAnswerTime));
  const auto replies = co_await all(hub.env, std::move(calls));
  const Instant deadline = hub.env.now() + kAnswerTime;
  for (const auto& [id, copy] : request.copies) {
    Replica* replica = hub.find(id);
    if (replica == nullptr || replica->leader() != kNoHost) continue;
    const bool outranked =
        std::ranges::any_of(replies, [&](const auto& later) { return later && later->contains(id); });
    if (outranked) spdlog::info("shard {} is to go on from another node's later copy", id);
    replica->set_outranked(outranked);
    replica->reconsider();
    if (outranked) co_await keep_for_lost_children(hub, id, deadline);
  }
}

}  // namespace varde::replica
