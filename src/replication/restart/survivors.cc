#include "replication/restart/survivors.h"

#include <spdlog/spdlog.h>

#include "replication/group/hub.h"

namespace varde::replica {
namespace {

constexpr Duration kAnswerTime = 1s;

Task<Result<LaterCopies::Reply>> answer(const Hub& hub, LaterCopies request) {
  LaterCopies::Reply later;
  for (const auto& [id, copy] : request.copies) {
    const Replica* replica = hub.find(id);
    if (replica == nullptr) continue;
    const raft::Log& log = replica->core().log();
    if (log.members().votes(hub.self) && log.members().version > copy.members_version &&
        log.last() > copy.last)
      later.insert(id);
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
  for (const auto& [id, copy] : request.copies) {
    Replica* replica = hub.find(id);
    if (replica == nullptr || replica->leader() != kNoHost) continue;
    const bool outranked =
        std::ranges::any_of(replies, [&](const auto& later) { return later && later->contains(id); });
    if (outranked) spdlog::info("shard {} is to go on from another node's later copy", id);
    replica->set_outranked(outranked);
    replica->reconsider();
  }
}

}  // namespace varde::replica
