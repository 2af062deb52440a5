#include "replication/restart/survivors.h"

#include "replication/group/hub.h"

namespace varde::replica {
namespace {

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

}  // namespace varde::replica
