// Takes pins and refreshes up a tree of hosts, each of which passes on many in one round. So the catalogue's
// leader answers a few hosts at a bounded rate, however many workspaces open at however many nodes.
#pragma once

#include "catalog/cache/leader_link.h"

namespace varde::catalog {

class Courier {
 public:
  // Brings the cache up to an update. False at the deadline.
  using Accept = std::function<Task<bool>(const CatalogUpdate&, Instant deadline)>;

  Courier(Rpc& rpc, LeaderLink& link, const Editions& cache, Accept accept);

  void set_relay(HostId relay) { relay_ = relay; }
  [[nodiscard]] bool is_in_use() const;  // Not in a small cluster.

  // Without an order it is a refresh. On success the cache is as after a Submit or a Refresh. Unless the way
  // up is merely slow, it fails in time for the caller to ask the leader itself. The order may then have been
  // carried out.
  Task<Result<Verdict>> send(std::optional<Order> order, Instant deadline);

 private:
  using Verdicts = std::vector<Verdict>;
  struct Caller {
    Future<Result<Verdicts>> verdicts;
    size_t orders = 0;
  };

  [[nodiscard]] bool has_relay() const;
  Task<Result<Parcel::Reply>> serve(Parcel parcel);
  Future<Result<Verdicts>> join_next_round(Parcel parcel);
  Task<> run_rounds();
  Task<Result<Verdicts>> pass_up(Parcel parcel);
  using Answer = Future<Result<Parcel::Reply>>;
  Task<> offer_to(HostId relay, const PassParcel& request, Answer answer);
  // Fails the answer once the relay, or without one the leader, shows no sign of life.
  Task<> watch(HostId relay, Answer answer);

  Rpc& rpc_;
  Env& env_;
  LeaderLink& link_;
  const Editions& cache_;
  Accept accept_;
  HostId relay_ = kNoHost;
  Instant shun_relay_until_, next_round_;
  Instant slow_until_;  // A round is overdue at a host that is known to be alive.
  Parcel gathered_;
  std::vector<Caller> callers_;
  Scope rounds_;
};

}  // namespace varde::catalog
