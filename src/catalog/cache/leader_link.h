#pragma once

#include "catalog/protocol.h"
#include "replication/replicas.h"

namespace varde::catalog {

// Finds the catalogue's leader and takes requests to it. Requests go only to a host that has itself claimed
// to lead, so that few end in doubt, and one search serves all who wait.
class LeaderLink {
 public:
  LeaderLink(Rpc& rpc, Replicas& replicas, const CatalogState& state, const std::vector<NodeAddress>& seeds,
             std::function<bool()> leading);

  // Repeats the request until the deadline. Errors are as for Router::call.
  template <class Request>
  Task<Result<typename Request::Reply>> call(Request request, Instant deadline) {
    bool in_doubt = false;
    for (Duration patience = kFirstPatience; co_await find(deadline); patience *= 2) {
      const HostId asked = leader_;
      auto reply = co_await rpc_.call(asked, request, std::min(patience, deadline - rpc_.env().now()));
      if (reply) {
        heard_at_ = rpc_.env().now();
        co_return reply;
      }
      if (!reply.is(Errc::moved) && !reply.is(Errc::outcome_unknown)) {
        co_return Error{in_doubt ? Errc::outcome_unknown : reply.error().code, reply.error().detail};
      }
      in_doubt |= reply.is(Errc::outcome_unknown);
      patience = std::min(patience, kLongestPatience);
      if (leader_ == asked) leader_ = kNoHost;
      co_await sleep(rpc_.env(), kRetryPause);
    }
    co_return Error{in_doubt ? Errc::outcome_unknown : Errc::unavailable, why_unreachable()};
  }

  Task<bool> is_led(Instant deadline);  // Whether some host says by then that it leads.
  void hear_from_leader(HostId leader);
  void learn_address(const HostAddress& address);
  // The first host of a seed or of a listed node. Successive turns name them all.
  [[nodiscard]] HostId node_at(uint64_t turn) const;
  [[nodiscard]] std::string why_unreachable() const;

 private:
  static constexpr Duration kFirstPatience = 1s, kLongestPatience = 4s, kRetryPause = 5ms;

  Task<bool> find(Instant deadline);  // False at the deadline.
  Task<> search();
  HostId next_candidate();
  [[nodiscard]] HostId best_guess() const;
  Task<Result<HostAddress>> answer_who_leads();

  Rpc& rpc_;
  Replicas& replicas_;
  const CatalogState& state_;
  std::map<NodeId, std::string> seeds_;
  std::set<NodeId> overridden_;  // Those last dialled by hearsay, which may be older than the cache.
  std::function<bool()> leading_;
  HostId leader_ = kNoHost;
  std::optional<Instant> heard_at_;  // From a host that led.
  uint64_t turn_ = 0;
  Signal found_;
  Scope search_;
};

}  // namespace varde::catalog
