#include "sim/routed_client.h"

#include "base/numbers.h"
#include "client/client.h"

namespace varde::sim {
namespace {

size_t index_of(const Routes::Peer& peer) {
  return std::stoul(peer.url.substr(peer.url.find_first_of("0123456789"))) - 1;
}

}  // namespace

RoutedClient::RoutedClient(Cluster& cluster, const std::string& routes_json, uint64_t seed)
    : cluster_(cluster), random_(seed), routes_({}, random_.next()) {
  const ClusterMap map = *ClusterMap::parse(routes_json);
  std::map<NodeId, Routes::Peer*> peers;
  for (const ClusterMap::Node& node : map.nodes) peers[node.id] = &routes_.peer_at(node.url);
  for (const ClusterMap::Shard& shard : map.shards) {
    if (Routes::Peer* leader = peers[shard.leader]) routes_.learn(shard.keys, *leader);
  }
}

Task<std::optional<HttpResponse>> RoutedClient::send(HttpRequest request, std::optional<Key> near) {
  if (near) request.headers.emplace_back("varde-near", format_hex(*near));
  const Instant give_up = now() + ClientOptions().patience;
  for (Duration backoff = 4ms; now() < give_up; backoff *= 2) {
    Result<HttpResponse> reply = co_await try_once(request, near);
    if (reply && reply->status != 429 && reply->status != 503 && reply->status != 504)
      co_return *std::move(reply);
    backoff = reply && reply->status == 429 ? std::clamp<Duration>(backoff, 100ms, 2s)
                                            : std::min<Duration>(backoff, 250ms);
    co_await cluster_.sleep(random_.between(backoff / 2, backoff));
  }
  co_return std::nullopt;
}

RoutedClient::Line& RoutedClient::line_to(const Routes::Peer& peer) {
  if (const auto found = lines_.find(&peer); found != lines_.end()) return found->second;
  return lines_.emplace(&peer, Line{{never_run_, 2, ClientOptions().most_under_way}}).first->second;
}

Task<Result<HttpResponse>> RoutedClient::try_once(HttpRequest request, std::optional<Key> near) {
  const auto wake_one = [](Line& line) {
    if (line.waiting.empty() || !line.allowance.has_room()) return;
    line.waiting.front().set(true);
    line.waiting.pop_front();
  };
  Routes::Peer* peer = nullptr;
  Line* line = nullptr;
  for (Line* woken_by = nullptr;; woken_by = line) {
    line = &line_to(*(peer = &routes_.choose(near, now())));
    const bool room = line->allowance.has_room();
    if (room) line->allowance.take();
    if (woken_by != nullptr) wake_one(*woken_by);
    if (room) break;
    const Future<bool> turn = line->waiting.emplace_back(cluster_.clients());
    co_await turn;
  }

  Routes::Peer* const expected = routes_.leader_of(near);
  const Instant sent = now();
  if (peer->unanswered++ == 0) peer->owes_since = sent;
  Result<HttpResponse> reply = co_await cluster_.send(index_of(*peer), std::move(request), 3s);
  --peer->unanswered;
  line->allowance.give_back(reply && reply->status != 429 && now() - sent < 80ms);
  wake_one(*line);
  if (!reply) {
    peer->avoid_until = now() + 1s;
    co_return reply;
  }
  peer->owes_since = now();
  const Routes::Peer* const leader = routes_.learn(find_header(reply->headers, "varde-route"));
  if (leader != nullptr && expected != nullptr && leader != expected) {
    for (const Future<bool>& turn : std::exchange(line_to(*expected).waiting, {})) turn.set(true);
  }
  co_return reply;
}

}  // namespace varde::sim
