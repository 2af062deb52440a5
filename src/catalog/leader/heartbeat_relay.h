// In a large cluster, heartbeats go up the tree of relays in batches, and the catalogue's news comes down
// with the replies, so that its leader talks to a few hosts only. A host whose relay fails goes to the
// leader.
#pragma once

#include "catalog/cache/leader_link.h"

namespace varde::catalog {

class HeartbeatRelay {
 public:
  struct Listener {
    std::function<void(const CatalogUpdate&)> accept;
    std::function<void()> roused;
  };

  HeartbeatRelay(Rpc& rpc, LeaderLink& link, const Editions& cache, Listener listener);

  // This host's own heartbeat. One that is not urgent may wait briefly for others.
  Task<Result<Heartbeat::Reply>> send(Heartbeat heartbeat, bool urgent, Instant deadline);

 private:
  struct Child {
    Instant heard_at;
    bool roused = false;
  };
  using Answers = std::vector<Branch::Answer>;

  Task<Result<Branch::Reply>> serve(HostId from, Branch batch);
  Task<Result<Answers>> carry(Branch batch);
  void flush();
  Task<> pass_up(Branch batch, std::vector<Future<Result<Answers>>> callers, std::vector<size_t> counts);
  void rouse_children();

  Rpc& rpc_;
  Env& env_;
  LeaderLink& link_;
  const Editions& cache_;
  Listener listener_;
  HostId parent_ = kNoHost;  // Always a lower id than this host's, so the tree has no cycle.
  Instant shun_parent_until_;
  std::map<HostId, Child> children_;
  Branch gathered_;
  std::vector<Future<Result<Answers>>> callers_;
  std::vector<size_t> counts_;  // How many of the gathered heartbeats are each caller's.
  Timer timer_;
  Scope scope_;
};

}  // namespace varde::catalog
