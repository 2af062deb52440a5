#include "host/forwarder.h"

#include "api/http/call.h"
#include "base/finally.h"

namespace varde {
namespace {

constexpr size_t kLargestRequest = 256 << 10, kLargestReply = 4 << 20;
constexpr Duration kPoll = 500ms, kSilence = 1s, kLease = 2s, kShunning = 10s;
constexpr double kSwamped = 0.9;

// A client that names a key chooses its node itself, and wants this one's word on the route.
bool may_be_forwarded(const HttpRequest& request) {
  if (request.method == "GET" || request.body.size() > kLargestRequest) return false;
  const std::string_view path = std::string_view(request.target).substr(0, request.target.find('?'));
  return (path.starts_with("/workspaces") || path == "/transactions" ||
          (path.starts_with("/collections/") && path.find("/items") != std::string_view::npos)) &&
         !find_header(request.headers, "idempotency-key").empty() &&
         find_header(request.headers, "varde-near").empty();
}

// Any other refusal speaks only of its own try, and the client knows of no earlier one.
bool speaks_for_every_try(int status) { return status < 400 || status == 409 || status == 412; }

}  // namespace

Forwarder::Forwarder(Rpc& rpc, Router& router, catalog::CatalogClient& catalog, Serve serve)
    : rpc_(rpc), env_(rpc.env()), router_(router), catalog_(catalog), serve_(std::move(serve)) {
  rpc.serve<Forwarded>(
      [this](HostId /*from*/, Forwarded forwarded) { return this->serve(std::move(forwarded)); });
  rpc.serve<StillAwaited>([this](HostId /*from*/, StillAwaited poll) {
    const auto found = awaited_at_.find(poll.id);
    if (found != awaited_at_.end()) *found->second = env_.now();
    return [](bool is_served) -> Task<Result<bool>> { co_return is_served; }(found != awaited_at_.end());
  });
}

HostId Forwarder::destination(const HttpRequest& request) {
  if (!catalog_.has_view()) return kNoHost;
  const std::string& zone = catalog_.view().settings.leader_zone;
  if (zone.empty() || !may_be_forwarded(request)) return kNoHost;
  const auto& nodes = catalog_.state().nodes;
  const auto is_there = [&](HostId host) {
    const auto node = nodes.find(node_of(host));
    return node != nodes.end() && node->second.zone == zone;
  };
  // The zone may be down, or have no room to lead.
  const HostId some_leader = router_.map().at(off_map_key(env_.random().next())).shard.leader;
  if (is_there(rpc_.self()) || !is_there(some_leader)) return kNoHost;

  std::erase_if(shunned_until_, [&](const auto& each) { return each.second <= env_.now(); });
  std::vector<HostId> hosts;
  for (const auto& [id, node] : nodes) {
    if (node.zone != zone || node.state != NodeInfo::State::active || shunned_until_.contains(id)) continue;
    const HostId host = host_id(id, env_.random().below(node.lanes));
    if (!router_.suspects(host)) hosts.push_back(host);
  }
  return hosts.empty() ? kNoHost : hosts[env_.random().below(hosts.size())];
}

Task<HttpResponse> Forwarder::forward(HostId to, const HttpRequest& request) {
  const Instant began = env_.now();
  const uint64_t id = env_.random().next();
  Result<Forwarded::Reply> reply = std::nullopt;
  {
    const Future<Result<Forwarded::Reply>> first(env_);
    const Timestamp arrived = rpc_.clock().now() - (request.age ? request.age() : 0s);
    Forwarded forwarded{id,           arrived,       request.method, request.target, request.headers,
                        request.body, request.secure};
    Scope scope;
    scope.spawn(detail::fulfil(rpc_.call(to, std::move(forwarded), /*timeout=*/24h), first));
    scope.spawn(detail::fulfil(until_lost(to, id, request), first));
    reply = co_await first;
  }
  if (reply && *reply) {
    Forwarded::Answer& answer = **reply;
    co_return HttpResponse{.status = static_cast<int>(answer.status),
                           .headers = std::move(answer.headers),
                           .body = std::move(answer.body),
                           .trace = {.kind = static_cast<RequestKind>(answer.kind)}};
  }
  if (reply.is(Errc::outcome_unknown)) shunned_until_[node_of(to)] = env_.now() + kShunning;
  HttpResponse response = co_await serve_(request, began);
  if (reply || speaks_for_every_try(response.status)) co_return response;
  co_return with_blank_session(api::problem(
      fail(Errc::outcome_unknown,
           "it was passed on to node {}, whose answer did not come; repeat it with its key", node_of(to))));
}

Task<Result<Forwarder::Forwarded::Reply>> Forwarder::until_lost(HostId to, uint64_t id,
                                                                const HttpRequest& request) {
  do {
    co_await sleep(env_, kPoll);
    if (request.gone && request.gone()) co_return Error{Errc::unavailable};
  } while (CO_TRY(co_await rpc_.call(to, StillAwaited{id}, kSilence)));
  co_await sleep(env_, kPoll);  // A large reply may have been overtaken.
  co_return Error{Errc::outcome_unknown};
}

Task<Result<Forwarder::Forwarded::Reply>> Forwarder::serve(Forwarded forwarded) {
  // It may have lain in this node's socket or its sender's, while its client went on to other things.
  if (rpc_.clock().now() > forwarded.sent_at + kLease || !catalog_.has_answered() ||
      router_.local_load() > kSwamped)
    co_return std::nullopt;
  const auto awaited_at = std::make_shared<Instant>(env_.now());
  awaited_at_[forwarded.id] = awaited_at;
  const Finally forget([&] { awaited_at_.erase(forwarded.id); });
  const HttpRequest request{.method = std::move(forwarded.method),
                            .target = std::move(forwarded.target),
                            .headers = std::move(forwarded.headers),
                            .body = std::move(forwarded.body),
                            .secure = forwarded.secure,
                            .gone = [&env = env_, awaited_at] { return env.now() > *awaited_at + kLease; }};
  HttpResponse response = co_await serve_(request, env_.now());
  if (response.more || response.body.size() + response.tail.size() > kLargestReply)
    co_return Error{Errc::too_large};
  co_return Forwarded::Answer{static_cast<uint32_t>(response.status), std::move(response.headers),
                              std::move(response.body) + response.tail,
                              static_cast<uint8_t>(response.trace.kind)};
}

}  // namespace varde
