#include "sim/routed_client.h"

#include "base/finally.h"
#include "base/numbers.h"

namespace varde::sim {
namespace {

size_t index_of(const Routes::Peer& peer) {
  return std::stoul(peer.url.substr(peer.url.find_first_of("0123456789"))) - 1;
}

}  // namespace

RoutedClient::RoutedClient(Cluster& cluster, const std::string& routes_json, uint64_t seed, size_t crowd)
    : cluster_(cluster), crowd_(crowd), random_(seed), routes_({}, random_.next()) {
  const ClusterMap map = *ClusterMap::parse(routes_json);
  std::map<NodeId, Routes::Peer*> peers;
  for (const ClusterMap::Node& node : map.nodes) peers[node.id] = &routes_.peer_at(node.url);
  for (const ClusterMap::Shard& shard : map.shards) {
    std::vector<Routes::Peer*> holders;
    for (const NodeId node : shard.replicas) holders.push_back(peers.at(node));
    if (Routes::Peer* leader = peers[shard.leader]) routes_.learn(shard.keys, *leader, shard.thread, holders);
  }
}

Task<std::optional<HttpResponse>> RoutedClient::send(HttpRequest request, std::optional<Key> near,
                                                     Answerer answerer) {
  if (near) request.headers.emplace_back("varde-near", format_hex(*near));
  const Instant give_up = now() + ClientOptions().patience;
  for (Duration backoff = 4ms; now() < give_up; backoff *= 2) {
    Result<HttpResponse> reply = co_await try_once(request, near, answerer);
    if (reply && reply->status != 429 && reply->status != 503 && reply->status != 504)
      co_return *std::move(reply);
    if (crowd_ > 0) break;
    backoff = reply && reply->status == 429 ? std::clamp<Duration>(backoff, 100ms, 2s)
                                            : std::min<Duration>(backoff, 250ms);
    co_await cluster_.sleep(random_.between(backoff / 2, backoff));
  }
  co_return std::nullopt;
}

RoutedClient::Line& RoutedClient::line_to(const Routes::Trip& trip, Pursuit pursuit) {
  auto& lines = lines_[trip.place.peer];
  const bool spill = trip.to_follower;
  const std::tuple key(trip.place.thread.value_or(0), spill, pursuit);
  if (const auto found = lines.find(key); found != lines.end()) return found->second;
  const size_t most = crowd_ > 0 ? crowd_ : ClientOptions().most_under_way;
  return lines.emplace(key, Line{{crowd_ > 0 || spill ? most : 2, most}}).first->second;
}

Task<Result<HttpResponse>> RoutedClient::try_once(HttpRequest request, std::optional<Key> near,
                                                  Answerer answerer) {
  for (Routes::Peer* peer : routes_.begin_probes(now())) probes_.spawn(probe(*peer));
  const Chore chore = Chore::of(request, answerer);
  Routes::Trip trip;
  Line* line = nullptr;
  for (Line* woken_by = nullptr;; woken_by = line) {
    trip = routes_.plan(near, answerer, now());
    line = &line_to(trip, chore.pursuit);
    const bool room = line->allowance.try_take(chore);
    if (woken_by != nullptr) woken_by->allowance.wake_if_room();
    if (room) break;
    if (crowd_ > 0) co_return Error{Errc::overloaded, "every connection is in use"};
    const Future<bool> turn(cluster_.clients());
    line->allowance.wait(routes_.shard_of(near.value_or(0)), [turn] { turn.set(true); });
    co_await turn;
  }

  const std::optional<Routes::Hedge> plan = routes_.hedge_for(trip, now());
  Scope tries;
  const Future<Result<HttpResponse>> first = start(cluster_.clients(), tries, exchange(request, trip, chore));
  if (plan) tries.spawn(hedge(std::move(request), *plan, first));
  co_return co_await first;
}

Task<> RoutedClient::probe(Routes::Peer& peer) {
  const Result<HttpResponse> reply =
      co_await cluster_.send(index_of(peer), {"GET", "/ready"}, Routes::kProbeTimeout);
  routes_.end_probe(peer, reply, now());
}

Task<> RoutedClient::hedge(HttpRequest request, Routes::Hedge plan, Future<Result<HttpResponse>> first) {
  co_await sleep(cluster_.clients(), plan.after);
  if (!line_to(plan.trip, Pursuit::reading).allowance.try_take({})) co_return;
  Result<HttpResponse> reply = co_await exchange(std::move(request), plan.trip, {});
  if (reply && reply->status == 200) first.set(std::move(reply));
}

Task<Result<HttpResponse>> RoutedClient::exchange(HttpRequest request, Routes::Trip trip, Chore chore) {
  std::ranges::copy(routes_.begin(trip, now()), std::back_inserter(request.headers));
  if (trip.place.thread) request.headers.emplace_back("varde-thread", std::to_string(*trip.place.thread));
  on_request(index_of(*trip.place.peer));
  Line& line = line_to(trip, chore.pursuit);
  Scope scope;
  const auto under_way = line.under_way.insert(
      line.under_way.end(),
      start(cluster_.clients(), scope, cluster_.send(index_of(*trip.place.peer), std::move(request), 15s)));
  std::optional<Result<HttpResponse>> reply;
  const Finally end([&] {
    line.under_way.erase(under_way);
    const bool withdrawn = !reply;
    if (withdrawn) reply.emplace(Error{Errc::outcome_unknown});
    const Routes::Lesson lesson = routes_.end(trip, *reply, withdrawn, now());
    line.allowance.adjust(*reply && (*reply)->status != 429 && chore.is_prompt(now() - trip.sent));
    line.allowance.give_back();
    for (auto& [key, expected] : lines_[trip.expected]) {
      if (const bool spill = std::get<1>(key); spill) continue;
      if (lesson.replaced) expected.allowance.wake_all();
    }
    for (auto& [key, deposed] : lines_[lesson.deposed]) {
      for (const auto& each : deposed.under_way) each.set(Error{Errc::outcome_unknown, "abandoned"});
    }
  });
  reply.emplace(co_await *under_way);
  co_return *reply;
}

}  // namespace varde::sim
