#include "cli/remote.h"

#include <fmt/chrono.h>

#include <thread>

namespace varde {
namespace {

// A large commit, revert or count takes its time. A node that fails its health check is left sooner. But
// behind a balancer that check may reach another node, so a try gets long only after a shorter has run out.
constexpr Duration kFirstTry = 20s, kLongestRead = 2min, kLongestChange = 1h;
constexpr int kGrowthOfTries = 6;
constexpr Duration kTimeToFindOut = 30s, kPause = 500ms;
constexpr Duration kTimeToOutlast = 2min;  // A first try that was left may still be in the way of the next.
constexpr Duration kTimeToGreet = 5s, kTimeForOverload = 30s;
constexpr int kMostGreetings = 6;

// A balancer keeps a connection with one node, so a long try goes only where a node has just answered.
Async<Result<HttpResponse>> try_at_length(Client& client, const HttpRequest& request, Duration limit,
                                          Instant& began) {
  const HttpRequest greeting{.method = "GET", .target = "/health"};
  for (int greetings = 1;; ++greetings) {
    const Result<HttpResponse> health = co_await client.send(greeting, {.timeout = kTimeToGreet});
    began = std::chrono::steady_clock::now();
    if (!health.is(Errc::outcome_unknown)) co_return co_await client.send(request, {.timeout = limit});
    if (greetings == kMostGreetings) co_return health;
  }
}

}  // namespace

Result<Json> Json::parse(BytesView text) {
  Json json;
  simdjson::dom::parser parser;
  if (const auto error = parser.parse_into_document(*json.document_, text.data(), text.size()).error()) {
    return fail(Errc::invalid, "malformed JSON: {}", simdjson::error_message(error));
  }
  return json;
}

std::string_view text_or_empty(simdjson::simdjson_result<simdjson::dom::element> field) {
  return field.is_string() ? std::string_view(field) : "";
}

std::string next_query(const Json& page) {
  for (const simdjson::dom::element link : page["links"]) {
    const std::string_view href = link["href"];
    if (text_or_empty(link["rel"]) == "next") return std::string(href.substr(href.find('?')));
  }
  return {};
}

Timestamp timestamp_in(simdjson::dom::element field) {
  return Timestamp{std::stoull(std::string(field), nullptr, 16)};
}

std::string format_time(simdjson::dom::element timestamp) {
  return fmt::format("{:%F %T}Z", fmt::gmtime(std::time_t{Duration(raw(timestamp_in(timestamp))) / 1s}));
}

void Remote::add_options(CLI::App& command) {
  // The variable only sets the default. CLI11's envname() would also apply it through the commands that were
  // not chosen, and so overwrite the --url of one that shares this Remote with them.
  if (std::string named = environment_variable("VARDE_URL"); !named.empty()) url = std::move(named);
  command.add_option("--url", url, "Any node of the cluster; VARDE_URL sets the default")
      ->capture_default_str();
}

Result<HttpResponse> Remote::send(HttpRequest& request) const {
  boost::asio::io_context io(1);
  Client client(
      io, {.urls = {url}, .route = false, .session = false, .patience = 0s, .http = http.for_slow_links()});
  const bool reads = request.method == "GET";
  if (!reads && find_header(request.headers, "idempotency-key").empty())
    request.headers.emplace_back("idempotency-key", client.new_retry_key());
  Instant began = std::chrono::steady_clock::now();
  Result<HttpResponse> reply = block_on(io, client.send(request, {.timeout = kFirstTry}));
  // Only a change waits, since `varde status` must tell of an overload at once.
  for (const Instant until = began + kTimeForOverload;
       !reads && reply.is(Errc::overloaded) && began < until;) {
    std::this_thread::sleep_for(kPause);
    began = std::chrono::steady_clock::now();
    reply = block_on(io, client.send(request, {.timeout = kFirstTry}));
  }
  const bool ran_out = !reply && std::chrono::steady_clock::now() >= began + kFirstTry;
  if (reads)
    return ran_out ? block_on(io, try_at_length(client, request, kLongestRead, began)) : std::move(reply);
  if (!reply.is(Errc::outcome_unknown)) return reply;
  const Error doubt = reply.error();
  Duration limit = ran_out ? kFirstTry * kGrowthOfTries : kFirstTry;
  for (Instant until = std::chrono::steady_clock::now() + (ran_out ? kTimeToOutlast : kTimeToFindOut);
       !reply && !reply.is(Errc::invalid) && std::chrono::steady_clock::now() < until;) {
    std::this_thread::sleep_for(kPause);
    reply = block_on(io, try_at_length(client, request, limit, began));
    if (const Instant now = std::chrono::steady_clock::now();
        now >= began + limit && limit < kLongestChange) {
      limit = std::min(limit * kGrowthOfTries, kLongestChange);
      until = now + kTimeToOutlast;
    }
  }
  if (reply && was_let_in(*reply)) return reply;
  return fail(Errc::outcome_unknown, "it is unknown whether this has been done: {}", doubt.detail);
}

Result<Json> Remote::call(std::string method, std::string target, Bytes body) const {
  return call(json_request(std::move(method), std::move(target), std::move(body)));
}

Result<Json> Remote::call(HttpRequest request) const {
  const HttpResponse reply = TRY(send(request));
  if (reply.status >= 400) return error_of(reply);
  return Json::parse(reply.body.empty() ? "null" : BytesView(reply.body));
}

Status Remote::show(std::string method, std::string target, Bytes body) const {
  const Json reply = TRY(call(std::move(method), std::move(target), std::move(body)));
  if (!reply.root().is_null()) fmt::print("{}\n", simdjson::minify(reply.root()));
  return Done{};
}

}  // namespace varde
