#include "client/client.h"

#include <simdjson.h>

#include <boost/asio/detached.hpp>
#include <random>

#include "base/finally.h"
#include "base/numbers.h"
#include "client/alarm.h"
#include "client/pulse.h"

namespace varde {
namespace {

constexpr Duration kLongestLease = 200ms;
constexpr size_t kLeastAllowance = 2;
constexpr Duration kFirstBackoff = 4ms, kLongestBackoff = 250ms;
constexpr Duration kBackoffWhenOverloaded = 100ms, kLongestWhenOverloaded = 2s;
constexpr std::string_view kSessionHeader = "varde-session", kClusterHeader = "varde-cluster";

Instant now() { return std::chrono::steady_clock::now(); }

uint64_t entropy() {
  std::random_device device;
  return uint64_t{device()} << 32 | device();
}

Key parse_key(std::string_view hex) { return parse_hex(hex).value_or(0); }

bool is_write(const HttpRequest& request) { return request.method != "GET"; }

bool calls_for_retry(const HttpResponse& reply) {
  return reply.status == 408 || reply.status == 429 || reply.status == 503 || reply.status == 504;
}

// Zero unless the reply says it in seconds, as a node does.
Duration retry_after(const Result<HttpResponse>& reply) {
  return reply ? parse_number<uint8_t>(find_header(reply->headers, "retry-after")).value_or(0) * 1s : 0s;
}

// It may have passed the request on before it lost its node.
bool is_a_proxys_failure(const HttpResponse& reply) {
  return reply.status >= 500 && find_header(reply.headers, kSessionHeader).empty();
}

// Tokens start with their timestamp, so the larger is the newer. But one that a restore has voided may be the
// larger, and comes back in every reply until a 410 replaces it.
void keep_session(std::string& token, std::string_view sent, const HttpResponse& reply) {
  const std::string_view given = find_header(reply.headers, kSessionHeader);
  const bool replaces = reply.status == 410 && token == sent && !given.empty();
  if (replaces || (token == sent && given > token)) {
    token = given;
  } else if (token != sent && given != sent) {
    // Requests have overlapped, so the later time need not come with the later edition of the collections.
    constexpr size_t kBeforeEdition = 32;
    const auto edition = [](std::string_view one) {
      return one.substr(std::min(+kBeforeEdition, one.size()));
    };
    token = fmt::format("{}{}", std::max<std::string_view>(token, given).substr(0, kBeforeEdition),
                        std::max(edition(token), edition(given)));
  }
}

Errc code_of(int status) {
  static const std::map<int, Errc> kCodes{
      {401, Errc::unauthenticated}, {403, Errc::forbidden},   {404, Errc::not_found},
      {408, Errc::unavailable},     {409, Errc::conflict},    {410, Errc::history_gone},
      {412, Errc::stale},           {413, Errc::too_large},   {422, Errc::unprocessable},
      {429, Errc::overloaded},      {503, Errc::unavailable}, {504, Errc::outcome_unknown}};
  const auto found = kCodes.find(status);
  if (found != kCodes.end()) return found->second;
  return status < 500 ? Errc::invalid : Errc::io;
}

}  // namespace

Result<ClusterMap> ClusterMap::parse(BytesView json) try {
  simdjson::dom::parser parser;
  const simdjson::dom::element root = parser.parse(json.data(), json.size());
  ClusterMap map;
  const auto small_number = [](simdjson::simdjson_result<simdjson::dom::element> member) {
    return member.is_uint64() ? std::optional<uint8_t>(member.get_uint64().value()) : std::nullopt;
  };
  for (const simdjson::dom::element node : root["nodes"]) {
    map.nodes.push_back({static_cast<NodeId>(node["id"].get_uint64().value()),
                         std::string(node["url"].get_string().value()),
                         small_number(node["threads"]).value_or(1)});
  }
  for (const simdjson::dom::element shard : root["shards"]) {
    map.shards.push_back(
        {{parse_key(shard["keys"].at(0)), parse_key(shard["keys"].at(1))},
         static_cast<NodeId>(shard["leader"].is_uint64() ? shard["leader"].get_uint64().value() : 0),
         {},
         small_number(shard["thread"])});
    for (const simdjson::dom::element node : shard["replicas"])
      map.shards.back().replicas.push_back(static_cast<NodeId>(node.get_uint64().value()));
  }
  std::ranges::sort(map.shards, {}, &Shard::keys);
  return map;
} catch (const simdjson::simdjson_error& error) {
  return fail(Errc::invalid, "this is not a Varde cluster's description: {}", error.what());
}

const ClusterMap::Shard* ClusterMap::shard_at(Key key) const {
  const auto above = std::ranges::upper_bound(shards, key, {}, [](const Shard& s) { return s.keys.begin; });
  return above == shards.begin() ? nullptr : &*std::prev(above);
}

size_t ClusterMap::hosts() const {
  if (std::ranges::none_of(shards, [](const Shard& shard) { return shard.thread.has_value(); }))
    return nodes.size();
  size_t hosts = 0;
  for (const Node& node : nodes) hosts += std::max<size_t>(node.threads, 1);
  return hosts;
}

ClientOptions with_every_node(ClientOptions options, const ClusterMap& map) {
  for (const ClusterMap::Node& node : map.nodes) {
    if (!node.url.empty()) options.urls.push_back(node.url);
  }
  options.cluster = map.cluster;
  return options;
}

// Says now and then what a request is waiting for.
class Client::Wait {
 public:
  Wait(Client& client, const HttpRequest& request)
      : options_(client.options_), request_(request), alarm_(client.io_) {
    if (options_.on_long_wait) watch();
  }

  const Routes::Peer* asked = nullptr;  // Null between tries.
  std::optional<Error> last_error;
  Duration queued{};  // Behind this client's other requests, which says nothing about the cluster.

 private:
  void watch() {
    alarm_.set(options_.long_wait, [this] {
      const std::string_view path = std::string_view(request_.target).substr(0, request_.target.find('?'));
      std::string line = fmt::format("{} {} has taken {} s", request_.method, path, (now() - began_) / 1s);
      if (asked != nullptr) line += fmt::format("; waiting for {}", asked->url);
      if (last_error) line += "; the last try failed: " + last_error->detail;
      options_.on_long_wait(line);
      watch();
    });
  }

  const ClientOptions& options_;
  const HttpRequest& request_;
  Instant began_ = now();
  Alarm alarm_;
};

Client::Client(boost::asio::io_context& io, ClientOptions options)
    : io_(io),
      options_(std::move(options)),
      http_(io, options_.http),
      random_(entropy()),
      routes_(options_.urls, entropy()),
      prober_(io, options_.http, routes_) {
  VARDE_CHECK(!options_.urls.empty());
}

Async<Result<HttpResponse>> Client::send(HttpRequest request, CallOptions options) {
  const bool repeatable = options.repeatable || request.method == "GET" ||
                          !find_header(request.headers, "idempotency-key").empty();
  std::string& token = options.token != nullptr ? *options.token : token_;
  const std::string sent = token;
  if (options_.session && !token.empty()) request.headers.emplace_back(kSessionHeader, token);
  if (options_.low_priority) request.headers.emplace_back("priority", "u=7");
  if (!options_.route) options.near.reset();
  if (!options_.cluster.empty()) request.headers.emplace_back(kClusterHeader, options_.cluster);
  if (options.near) request.headers.emplace_back("varde-near", format_hex(*options.near));

  const Instant give_up = now() + options_.patience;
  bool maybe_done = false, refused_before = false;
  Wait wait(*this, request);
  for (Duration backoff = kFirstBackoff;; backoff *= 2) {
    Result<HttpResponse> reply = co_await try_once(request, options, wait);
    if (reply && !calls_for_retry(*reply)) {
      budget_.note_success(/*of_a_resend=*/wait.last_error.has_value());
      keep_session(token, sent, *reply);
      if (maybe_done && is_write(request) && !was_let_in(*reply))
        co_return Error{Errc::outcome_unknown, error_of(*reply).detail};
      co_return reply;
    }
    const Error& error = wait.last_error.emplace(reply ? error_of(*reply) : reply.error());
    maybe_done |= error.code == Errc::outcome_unknown;
    if (error.code == Errc::invalid || (maybe_done && !repeatable) || now() >= give_up + wait.queued) break;
    // Quick retries would only add to an overload. One refusal may be owed to a stall, but hardly two.
    const bool refused = error.code == Errc::overloaded;
    if (refused && std::exchange(refused_before, true)) backoff = std::max(backoff, 2 * retry_after(reply));
    backoff = refused ? std::clamp(backoff, kBackoffWhenOverloaded, kLongestWhenOverloaded)
                      : std::min(backoff, kLongestBackoff);
    co_await sleep_for(std::min(random_.between(backoff / 2, backoff), give_up + wait.queued - now()));
    if (!co_await budget_.take(give_up + wait.queued)) break;
    if (options_.on_resend) options_.on_resend(error);
  }
  if (maybe_done) wait.last_error->code = Errc::outcome_unknown;
  co_return *wait.last_error;
}

Allowance& Client::allowance_of(const Routes::Place& place, Path path, Pursuit pursuit) {
  const size_t most = options_.most_under_way;
  return allowances_[place.peer]
      .try_emplace({place.thread.value_or(0), path, pursuit},
                   options_.patience > 0s && path != Path::spill ? kLeastAllowance : most, most)
      .first->second;
}

Allowance& Client::allowance_for(const Routes::Trip& trip, Pursuit pursuit) {
  if (trip.to_follower) return allowance_of(trip.place, Path::spill, pursuit);
  Routes::Peer* const leader = routes_.leader_of(trip.near);
  return leader && leader != trip.place.peer ? allowance_of({leader}, Path::round, pursuit)
                                             : allowance_of(trip.place, Path::straight, pursuit);
}

Async<Client::Turn> Client::await_turn(const CallOptions& options, Chore chore) {
  for (Allowance* woken_by = nullptr;;) {
    const bool has_token = options_.session && !(options.token != nullptr ? *options.token : token_).empty();
    const Routes::Trip trip = routes_.plan(options.near, options.answerer, now(), has_token);
    Allowance& allowance = allowance_for(trip, chore.pursuit);
    const bool room = allowance.try_take(chore);
    if (woken_by) woken_by->wake_if_room();
    if (room) co_return Turn{trip, chore, allowance};
    const auto bell = std::make_shared<boost::asio::steady_timer>(io_, Instant::max());
    (woken_by = &allowance)->wait(routes_.shard_of(options.near.value_or(0)), [bell] { bell->cancel(); });
    co_await bell->async_wait(boost::asio::as_tuple(boost::asio::use_awaitable));
  }
}

// The first good reply withdraws the other request, and the caller waits until both have ended.
struct Client::Race {
  const HttpRequest& request;
  const CallOptions& options;
  boost::asio::steady_timer timer;  // Until the hedge leaves, and then until it has ended.
  HttpClient::Leash first, second;
  bool first_ended = false, hedging = false;
  std::optional<HttpResponse> hedged;
};

Async<Result<HttpResponse>> Client::try_once(const HttpRequest& request, const CallOptions& options,
                                             Wait& wait) {
  const Instant arrived = now();
  prober_.start_due(arrived);
  const Turn turn = co_await await_turn(options, Chore::of(request, options.answerer));
  wait.queued += now() - arrived;
  wait.asked = turn.trip.place.peer;
  const Finally answered([&] { wait.asked = nullptr; });
  const std::optional<Routes::Hedge> plan = routes_.hedge_for(turn.trip, now());
  if (!plan) co_return co_await exchange(turn, request, options);

  const auto race =
      std::make_shared<Race>(Race{request, options, boost::asio::steady_timer(io_, plan->after)});
  race->timer.async_wait([this, race, trip = plan->trip](boost::system::error_code /*cancelled*/) {
    if (race->first_ended) return;
    Allowance& allowance = allowance_for(trip, Pursuit::reading);
    if (!allowance.try_take({})) return;
    race->hedging = true;
    boost::asio::co_spawn(io_, hedge(race, {trip, {}, allowance}), boost::asio::detached);
  });
  Result<HttpResponse> reply = co_await exchange(turn, request, options, &race->first);
  race->first_ended = true;
  race->timer.expires_at(Instant::max());
  if (reply && !calls_for_retry(*reply)) race->second.pull();
  if (race->hedging) co_await race->timer.async_wait(boost::asio::as_tuple(boost::asio::use_awaitable));
  if (race->hedged) co_return *std::move(race->hedged);
  co_return reply;
}

Async<> Client::hedge(std::shared_ptr<Race> race, Turn turn) {
  Result<HttpResponse> reply = co_await exchange(turn, race->request, race->options, &race->second);
  if (reply && !calls_for_retry(*reply)) {
    race->hedged = *std::move(reply);
    race->first.pull();
  }
  race->hedging = false;
  race->timer.cancel();
}

Async<Result<HttpResponse>> Client::exchange(Turn turn, const HttpRequest& request,
                                             const CallOptions& options, HttpClient::Leash* leash) {
  Routes::Trip& trip = turn.trip;
  std::optional<HttpRequest> extended;
  Headers more = routes_.begin(trip, now());
  // The name may have come since the request was made.
  if (!options_.cluster.empty() && find_header(request.headers, kClusterHeader).empty())
    more.emplace_back(kClusterHeader, options_.cluster);
  if (!more.empty()) std::ranges::copy(more, std::back_inserter(extended.emplace(request).headers));
  // A write may wait seconds for a long edit's hold, at no cost to the node. Others must not wait with it.
  bool holds_turn = true;
  const auto give_back = [&] {
    if (std::exchange(holds_turn, false)) turn.allowance.give_back();
  };
  Alarm lease(io_);
  if (is_write(request)) lease.set(kLongestLease, give_back);
  std::optional<Pulse> pulse;
  // With no other node to go to, it is worth giving up only a try that may be very long.
  if (routes_.peer_count() > 1 || options.timeout > options_.http.timeout)
    pulse.emplace(io_, http_, options_.http, *trip.place.peer);
  Result<HttpResponse> reply = co_await http_.send(trip.place.peer->url, extended ? *extended : request,
                                                   options.timeout, trip.place.thread, leash);
  if (reply && is_a_proxys_failure(*reply))
    reply = fail(Errc::outcome_unknown, "a proxy at {} answered with status {}", trip.place.peer->url,
                 reply->status);
  if (reply) trip.place.peer->foreign = reply->status == 421;
  if (reply && reply->status == 421)
    reply = fail(Errc::unavailable, "{} leads to another cluster", trip.place.peer->url);
  // Once some node has answered, the client's own settings are right, and only this address is of no use.
  if (reply.is(Errc::invalid) && !options_.cluster.empty()) {
    trip.place.peer->foreign = true;
    reply = Error{Errc::unavailable, reply.error().detail};
  }
  if (reply && options_.cluster.empty()) options_.cluster = find_header(reply->headers, kClusterHeader);
  const Routes::Lesson lesson = routes_.end(trip, reply, /*withdrawn=*/leash && leash->pulled(), now());
  turn.allowance.adjust(/*prompt=*/reply && reply->status != 429 && turn.chore.is_prompt(now() - trip.sent));
  give_back();
  if (lesson.replaced) {
    for (auto& [kind, allowance] : allowances_[trip.expected]) {
      if (std::get<Path>(kind) != Path::spill) allowance.wake_all();
    }
  }
  if (lesson.deposed) http_.abandon(lesson.deposed->url);
  co_return reply;
}

Async<Result<Bytes>> Client::fetch(HttpRequest request, CallOptions options) {
  Result<HttpResponse> reply = co_await send(std::move(request), options);
  if (!reply) co_return reply.error();
  if (reply->status >= 400) co_return error_of(*reply);
  co_return std::move(reply->body);
}

Async<Status> Client::refresh() {
  const HttpRequest request{.method = "GET", .target = "/cluster/routes"};
  Wait wait(*this, request);
  for (size_t tries = 0; tries <= routes_.peer_count(); ++tries) {
    const Result<HttpResponse> reply = co_await try_once(request, {.timeout = 5s}, wait);
    if (reply && reply->status == 200) {
      map_ = CO_TRY(ClusterMap::parse(reply->body));
      map_.cluster = options_.cluster;
      std::map<NodeId, Routes::Peer*> peers;
      for (const ClusterMap::Node& node : map_.nodes) {
        if (!node.url.empty()) peers[node.id] = &routes_.peer_at(node.url);
      }
      for (const ClusterMap::Shard& shard : map_.shards) {
        std::vector<Routes::Peer*> holders;
        for (const NodeId node : shard.replicas) {
          if (Routes::Peer* holder = peers[node]) holders.push_back(holder);
        }
        if (Routes::Peer* leader = peers[shard.leader])
          routes_.learn(shard.keys, *leader, shard.thread, holders);
      }
      co_return Done{};
    }
    wait.last_error = reply ? error_of(*reply) : reply.error();
  }
  co_return *wait.last_error;
}

std::string Client::new_retry_key() { return fmt::format("{:016x}{:016x}", random_.next(), random_.next()); }

Error error_of(const HttpResponse& response) {
  simdjson::dom::parser parser;
  std::string_view detail;
  if (parser.parse(response.body)["detail"].get(detail) != simdjson::SUCCESS) {
    return fail(code_of(response.status), "the server answered with status {}", response.status);
  }
  return {code_of(response.status), std::string(detail)};
}

bool was_let_in(const HttpResponse& response) {
  // A refusal with a challenge is for want of rights, and one without a session is a proxy's. A 410 may
  // stand in for the result of a try that has landed.
  return response.status < 400 || (response.status != 401 && response.status != 410 &&
                                   find_header(response.headers, "www-authenticate").empty() &&
                                   !find_header(response.headers, kSessionHeader).empty());
}

HttpRequest json_request(std::string method, std::string target, Bytes body) {
  return {std::move(method), std::move(target), {{"content-type", "application/json"}}, std::move(body)};
}

}  // namespace varde
