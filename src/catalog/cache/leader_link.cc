#include "catalog/cache/leader_link.h"

namespace varde::catalog {
namespace {

constexpr Duration kAnswerTime = 500ms, kLatelyHeard = 2s;
constexpr int kLongestTrail = 3;

}  // namespace

LeaderLink::LeaderLink(Rpc& rpc, Replicas& replicas, const CatalogState& state,
                       const std::vector<NodeAddress>& seeds, std::function<bool()> leading)
    : rpc_(rpc), replicas_(replicas), state_(state), leading_(std::move(leading)), found_(rpc.env()) {
  for (const NodeAddress& seed : seeds) seeds_[seed.id] = seed.peer;
  rpc_.serve<WhoLeads>([this](HostId /*from*/, WhoLeads /*ask*/) { return answer_who_leads(); });
  rpc_.on_closed([this](HostId peer) {
    if (peer == leader_) leader_ = kNoHost;
  });
}

Task<bool> LeaderLink::is_led(Instant deadline) {
  if (!co_await find(deadline)) co_return false;
  const HostId asked = leader_;
  const Result<HostAddress> named = co_await rpc_.call(asked, WhoLeads{}, deadline - rpc_.env().now());
  co_return named && named->host == asked;
}

void LeaderLink::hear_from_leader(HostId leader) {
  if (leader_ != kNoHost) return;
  leader_ = leader;
  found_.notify();
}

void LeaderLink::learn_address(const HostAddress& address) {
  const NodeId node = node_of(address.host);
  const auto known = state_.nodes.find(node);
  // A seed is newer than hearsay only until there is a cache.
  if (address.peer.empty() || (known == state_.nodes.end() && seeds_.contains(node))) return;
  const bool is_cached = known != state_.nodes.end() && known->second.peer_address == address.peer;
  if (is_cached && overridden_.erase(node) == 0) return;
  if (!is_cached) overridden_.insert(node);
  rpc_.env().network().set_address(node, address.peer);
}

HostId LeaderLink::best_guess() const {
  if (leading_()) return rpc_.self();
  const Group* replica = replicas_.find(kCatalogGroup);
  const HostId guess = replica && replica->leader() != kNoHost ? replica->leader() : leader_;
  return guess == rpc_.self() ? kNoHost : guess;
}

Task<Result<HostAddress>> LeaderLink::answer_who_leads() {
  HostAddress address{best_guess()};
  const NodeId node = node_of(address.host);
  if (const auto seed = seeds_.find(node); seed != seeds_.end()) address.peer = seed->second;
  const auto known = state_.nodes.find(node);
  if (known != state_.nodes.end() && !known->second.peer_address.empty())
    address.peer = known->second.peer_address;
  co_return address;
}

Task<bool> LeaderLink::find(Instant deadline) {
  while (leader_ == kNoHost) {
    if (search_.size() == 0) search_.spawn(search());
    if (leader_ == kNoHost && !co_await found_.wait_until(deadline)) co_return false;
  }
  co_return rpc_.env().now() < deadline;
}

// This host, the catalogue's replicas in turn, and one outsider, in case all of those have been replaced.
HostId LeaderLink::next_candidate() {
  const std::vector<HostId>& replicas = state_.catalog_replicas;
  const size_t step = turn_++ % (replicas.size() + 2);
  if (step == 0) return rpc_.self();
  return step <= replicas.size() ? replicas[step - 1] : node_at(rpc_.env().random().next());
}

HostId LeaderLink::node_at(uint64_t turn) const {
  const auto one_of = [&](const auto& nodes) {
    return host_id(std::next(nodes.begin(), static_cast<ptrdiff_t>(turn / 2 % nodes.size()))->first, 0);
  };
  if (!seeds_.empty() && (state_.nodes.empty() || turn % 2 == 0)) return one_of(seeds_);
  return state_.nodes.empty() ? rpc_.self() : one_of(state_.nodes);
}

Task<> LeaderLink::search() {
  turn_ = 0;
  for (Duration pause = 5ms;; pause *= 2) {
    HostId asked = next_candidate();
    for (int hop = 0; hop < kLongestTrail && asked != kNoHost; ++hop) {
      const Result<HostAddress> named = co_await rpc_.call(asked, WhoLeads{}, kAnswerTime);
      if (!named) break;
      if (named->host == asked) {
        leader_ = asked;
        heard_at_ = rpc_.env().now();
        found_.notify();
        co_return;
      }
      learn_address(*named);
      asked = named->host;
    }
    // A large cluster asks more slowly, so that the replicas that are left can hold their election.
    pause = std::min<Duration>(pause, 100ms + static_cast<int64_t>(state_.nodes.size()) * 1ms);
    co_await sleep(rpc_.env(), pause);
  }
}

std::string LeaderLink::why_unreachable() const {
  if (state_.catalog_replicas.empty()) return "this node has not yet reached the catalogue through its seeds";
  if (leading_() || (heard_at_ && rpc_.env().now() < *heard_at_ + kLatelyHeard))
    return "the request ran out of time while it waited for the catalogue";
  std::string nodes;
  for (const HostId host : state_.catalog_replicas) nodes += fmt::format(" {}", node_of(host));
  return fmt::format("the catalogue has no leader that answers; it needs a majority of nodes{}", nodes);
}

}  // namespace varde::catalog
