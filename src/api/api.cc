#include "api/api.h"

#include <simdjson.h>

#include "api/access.h"
#include "api/auth/callers.h"
#include "api/collection/dataset.h"
#include "api/collection/session_editions.h"
#include "api/corrections.h"
#include "api/http/compression.h"
#include "api/http/first_steps.h"
#include "api/http/json_object.h"
#include "api/http/preconditions.h"
#include "api/memory_need.h"
#include "api/names.h"
#include "api/old/damage.h"
#include "api/profile.h"
#include "api/read/dates.h"
#include "api/request_kind.h"
#include "api/routes.h"
#include "api/time_limit.h"
#include "api/write/joints.h"
#include "api/write/keys.h"
#include "base/too_old.h"
#include "catalog/admin.h"
#include "coordinator/tokens.h"

namespace varde {
namespace {

using namespace api;

// The segments of a path that stand where its pattern has braces, still encoded.
struct Captures {
  std::string_view collection, id;
};

// GIS clients do not escape the slash of an id such as way/123, so it takes all the segments that it can.
std::string_view take_id(std::string_view& path, bool last) {
  const std::string_view id = last ? path : path.substr(0, path.rfind('/'));
  path.remove_prefix(std::min(id.size() + 1, path.size()));
  return id;
}

std::optional<Captures> match(std::string_view pattern, std::string_view path) {
  Captures captures;
  while (!pattern.empty() && !path.empty()) {
    const std::string_view expected = take_until(pattern, '/');
    const std::string_view segment =
        expected == "{featureId}" ? take_id(path, /*last=*/pattern.empty()) : take_until(path, '/');
    if (expected == "{tileRow}" || expected == "{tileCol}") {
      captures.id = {captures.id.begin(), segment.end()};  // A tile's id is three segments.
    } else if (expected.starts_with('{') && !segment.empty()) {
      (expected == "{collectionId}" ? captures.collection : captures.id) = segment;
    } else if (expected != segment) {
      return std::nullopt;
    }
  }
  if (!pattern.empty() || !path.empty()) return std::nullopt;
  return captures;
}

// Returns the rest of the path.
Result<std::string_view> enter_workspace(Call& call, std::string_view path) {
  constexpr std::string_view kPrefix = "/workspaces/";
  if (!path.starts_with(kPrefix)) return path;
  path.remove_prefix(kPrefix.size());
  const std::string_view id = path.substr(0, path.find('/'));
  call.workspace = parse_hex(id).value_or(kLiveMap);
  if (call.workspace == kLiveMap) return fail(Errc::not_found, "there is no workspace '{}'", id);
  call.session.has_projected = [&catalog = call.catalog] { return has_projected_collection(catalog.view()); };
  return path.substr(id.size());
}

Status read_parameters(Call& call, const Route& route, std::string_view query) {
  while (!query.empty()) {
    std::string_view value = take_until(query, '&');
    if (value.empty() || value == "f=json" || value == "f=geojson") continue;  // Many OGC clients add these.
    const std::string_view name = take_until(value, '=');
    if (std::ranges::find(route.parameters, name) == route.parameters.end()) {
      if (route.handler == search_items && call.profile->habits().names_fields) continue;
      return fail(Errc::invalid, "unknown query parameter '{}'; this request takes {}", name,
                  route.parameters.empty() ? "none" : fmt::to_string(fmt::join(route.parameters, ", ")));
    }
    if (call.parameter(name)) return fail(Errc::invalid, "the query parameter '{}' is given twice", name);
    call.parameters.push_back({name, TRY(percent_decode(value, true))});
  }
  return Done{};
}

// A change must not go ahead as if it had heeded something that its route never reads.
Status check_nothing_unread(const Call& call, const Route& route) {
  if (route.method == "GET") return Done{};
  if (std::ranges::count(route.parameters, "bbox-crs") > 0 && call.header("content-crs") &&
      !call.parameter("bbox-crs"))
    return Error{Errc::invalid,
                 "Content-Crs is for features; name the CRS of this body's boxes with bbox-crs"};
  if (!route.body.empty() || call.request.body.empty()) return Done{};
  // Some HTTP libraries cannot send a POST without a body.
  constexpr size_t kLongestBlank = 64;
  const std::string_view body = call.request.body;
  if (JsonParser parser;
      body == "null" || (body.size() <= kLongestBlank && JsonObject::parse(parser, body, {})))
    return Done{};
  return Error{Errc::invalid, "this request takes no body, so nothing was done"};
}

Result<HttpResponse> answer_without_route(const Call& call, std::string_view path) {
  std::string allowed;
  for (const Route& route : call.profile->routes()) {
    if (!route.serves(call.workspace) || !match(route.path, path)) continue;
    allowed += route.method == "GET" ? "GET, HEAD" : route.method;
    allowed += ", ";
    if (route.handler == get_history) break;  // A feature's own routes would take the path for an id.
  }
  if (allowed.empty()) return fail(Errc::not_found, "there is nothing at {}; /api lists the routes", path);
  allowed += "OPTIONS";
  HttpResponse response;
  if (call.request.method != "OPTIONS") {
    response = problem(405, "method-not-allowed", fmt::format("this path takes {}", allowed));
  }
  response.headers.emplace_back("Allow", allowed);
  return response;
}

// Errors quote these, and must stay valid JSON.
bool is_text(const HttpRequest& request) {
  return simdjson::validate_utf8(request.target) &&
         std::ranges::all_of(request.headers, [](const auto& header) {
           const bool ours = header.first == "content-crs" || header.first == "varde-session";
           return !ours || simdjson::validate_utf8(header.second);
         });
}

bool concerns_the_map(const Call& call, const Route& route) {
  if (route.handler == get_map_page) return false;  // It says why the map is closed, and waits for it.
  const bool for_operators = route.path.starts_with("/cluster") || route.path.starts_with("/accounts") ||
                             route.path.starts_with("/groups") || route.path == "/issuer" ||
                             route.path == "/metrics";
  return call.workspace != kLiveMap || !for_operators || route.handler == begin_backup;
}

// What it takes to get a cluster of an earlier format through its upgrade.
bool serves_an_upgrade(const Route& route) {
  return route.method == "GET" || route.path.starts_with("/cluster/nodes") ||
         route.path.starts_with("/cluster/lost-areas") || route.path == "/cluster/settings";
}

// Null if the route is open. So whatever serves clients, or changes more than the cluster's nodes, can count
// on kOldestServedFormat.
const char* why_closed(const Call& call, const Route& route) {
  const CatalogView& view = call.catalog.view();
  const bool of_the_map = concerns_the_map(call, route);
  if (view.format < std::min(kOldestServedFormat, call.catalog.release().format) &&
      (of_the_map || !serves_an_upgrade(route)))
    return kNeedsEveryNodeUpgraded;
  if (!of_the_map) return nullptr;
  if (view.restoring()) return "a backup is being restored; if `varde restore` has stopped, run it again";
  if (view.settings.awaits_restore)
    return "this cluster awaits `varde restore`; to use it empty, run `varde admin settings --restore=false`";
  if (view.forming)
    return "the cluster is forming, and serves once a second node has joined and copied its shards";
  return nullptr;
}

// Whether a refusal may be owed to a cached collection that has since been deleted, and perhaps made anew.
bool may_be_outdated(const Route& route, const Result<HttpResponse>& response) {
  if (response.is(Errc::deleted)) return true;
  const bool of_features =
      route.handler == commit_transaction || route.path.find("/items") != std::string::npos;
  return of_features && (response.is(Errc::invalid) || response.is(Errc::unprocessable));
}

// Runs the route again for as long as the catalogue turns out to have changed.
Reply reconsider(Call& call, const Route& route, Result<HttpResponse> response, uint64_t revision,
                 Instant deadline) {
  while (may_be_outdated(route, response)) {
    const Status refreshed =
        co_await call.catalog.refresh(std::min(deadline, call.env.now() + kRefreshPatience));
    const uint64_t used = std::exchange(revision, call.catalog.view().definitions.revision);
    if (used == revision && !refreshed && response.is(Errc::deleted))
      co_return fail(Errc::unavailable, "a collection has just been deleted, and {}",
                     refreshed.error().detail);
    if (used == revision) break;
    const Error before = response.error();
    response = co_await within(call.env, deadline - call.env.now(), run_once(call, route),
                               Error{Errc::outcome_unknown, "its collection was replaced, and time ran out"});
    // A catalogue newer than the request has confirmed the refusal, so later changes need not put it off.
    if (refreshed && before.code != Errc::deleted && response.is(before.code) &&
        response.error().detail == before.detail)
      break;
  }
  co_return std::move(response);
}

// A session that a restore has robbed of commits is told once, and then goes on with a token of this cluster.
Status tell_of_restore(Call& call) {
  if (call.foreign_session.empty()) return Done{};
  Status whole = call.database.check_not_lost(call.foreign_session);
  if (!whole) call.foreign_session = {};
  return whole;
}

// Until it has been told, it keeps the token that shows its loss. So it does while a restore may yet come.
std::string session_in_reply(const Call& call) {
  if (!call.foreign_session.empty()) {
    const CatalogView& view = call.catalog.view();
    const bool is_new = !view.restore && view.collections.empty() && view.definitions.deleted.empty();
    if (is_new || view.restoring() || !call.database.check_not_lost(call.foreign_session))
      return std::string(call.foreign_session);
  }
  return call.database.format_session(call.session) + edition_for_token(call);
}

Reply dispatch(Call& call, TimeLimit& limit) {
  if (!is_text(call.request)) co_return Error{Errc::invalid, "the URL or a header is not UTF-8"};
  if (const auto token = call.header("varde-session"); token && !token->empty()) {
    call.session.token = CO_TRY(call.database.parse_session(*token));
    if (!call.session.token && time_of_session(*token) != kNever) call.foreign_session = *token;
  }
  std::string_view query = call.request.target;
  std::string_view path = take_until(query, '?');
  if (path.ends_with('/')) path.remove_suffix(1);
  path = CO_TRY(enter_workspace(call, path));
  path = CO_TRY(enter_profile(call, path));

  const std::string_view sent = call.request.method, method = sent == "HEAD" ? "GET" : sent;
  for (const Route& route : call.profile->routes()) {
    if (route.method != method || !route.serves(call.workspace)) continue;
    const std::optional<Captures> captures = match(route.path, path);
    if (!captures) continue;
    limit.set_route(route);
    call.session.trace = {route.path, kind_of(route, call.workspace)};
    call.collection = CO_TRY(percent_decode(captures->collection, false));
    if (call.access) {
      const Status allowed = co_await authorize(call, route);
      log_if_administration(call, route);
      call.is_barred = !allowed;
      CO_TRY(allowed);
    }
    if (!captures->id.empty()) call.id = CO_TRY(percent_decode(captures->id, false));
    CO_TRY(read_parameters(call, route, query));
    CO_TRY(check_nothing_unread(call, route));
    CO_TRY(check_size_of_body(call, route));
    CO_TRY(check_preconditions(call, route));
    if (why_closed(call, route) != nullptr) {
      co_await refresh_if_possible(call);
      if (const char* why = why_closed(call, route)) co_return Error{Errc::unavailable, why};
    }
    if (method != "GET") CO_TRY(call.retry_key());
    if (const auto batch = method != "GET" ? call.header("varde-batch") : std::nullopt) {
      if (call.workspace != kLiveMap || (route.handler != commit_transaction && route.handler != sync_copy))
        co_return Error{Errc::invalid, "Varde-Batch is for transactions and syncs on the live map"};
      call.session.batch = CO_TRY(parse_batch(*batch));
    }
    CO_TRY(read_joint_headers(call, route));
    // Not a write, which may be the repeat of a commit that the backup has.
    const bool may_tell = method == "GET" && concerns_the_map(call, route);
    if (may_tell) CO_TRY(tell_of_restore(call));
    if (const size_t bytes = memory_for_input(call, route);
        !call.session.try_hold(Session::Need::input, bytes))
      CO_TRY(co_await as_a_first_step(
          call, call.session.memory->hold(Session::Need::input, bytes, call.deadline())));
    if (!call.profile->is_plain()) CO_TRY(co_await as_a_first_step(call, call.profile->prepare(call, route)));
    const uint64_t revision = call.catalog.view().definitions.revision;
    const Instant deadline = call.deadline();
    Result<HttpResponse> response =
        co_await (depends_on_dates(call, route) ? read_by_dates : run_once)(call, route);
    if (!response && may_be_outdated(route, response))
      response =
          co_await reconsider(call, route, std::move(response), revision, deadline + call.session.headway);
    if (may_tell) CO_TRY(tell_of_restore(call));  // This host may only now have heard of it.
    // A read has no outcome to be unsure of.
    if (method == "GET" && (response.is(Errc::outcome_unknown) || response.is(Errc::io))) {
      co_return Error{Errc::unavailable, response.error().detail};
    }
    co_return std::move(response);
  }
  co_return answer_without_route(call, path);
}

Reply concluded(Call& call, Result<HttpResponse> result) {
  co_await call.profile->conclude(call, result);
  co_return std::move(result);
}

}  // namespace

Api::Api(Services services) : services_(services) {
  if (services.access != nullptr) callers_ = std::make_unique<Callers>(services);
  chores_.spawn(fix_older_conversions(services.env, services.catalog));
  chores_.spawn(close_misplaced_collections(services));
  chores_.spawn(log_conversion_trouble(services.env));
}

Api::~Api() = default;

uint64_t Api::cluster() {
  if (const CatalogView& view = services_.catalog.view(); cluster_ == 0 || view.secret != digested_secret_) {
    digested_secret_ = view.secret;
    cluster_ = cluster_digest(view);
  }
  return cluster_;
}

Task<HttpResponse> Api::handle(const HttpRequest& request, Instant began) {
  Call call{services_, request, {.gone = request.gone}};
  call.recent_steps = &recent_steps_;
  call.callers = callers_.get();
  const uint64_t cluster = this->cluster();
  if (const auto meant = call.header("varde-cluster"); meant && parse_hex(*meant) != cluster) {
    if (cluster == 0) co_return problem({Errc::unavailable, "this node has yet to hear from its cluster"});
    co_return problem(421, "other-cluster", "this node belongs to another cluster than the request names");
  }
  call.session.memory = services_.database.open_account();
  TimeLimit limit(call, began);
  Result<HttpResponse> result = co_await limit.enforce(dispatch(call, limit));
  if (!call.profile->is_plain()) result = co_await limit.enforce(concluded(call, std::move(result)));
  call.session.memory->close();  // Work that goes on may have a copy of the session.
  if (!result) result = problem(result.error());
  HttpResponse& response = *result;
  if (call.is_barred && (response.status == 403 || response.status == 404))
    response.headers.emplace_back("WWW-Authenticate", R"(Bearer error="insufficient_scope")");
  if (!call.logged.empty()) log_outcome(call, response.status);
  // A refusal may rest on the newest commits, so no follower may show the client a map without them.
  if (response.status >= 400 && response.status < 429) services_.database.catch_up(call.session);
  response.headers.emplace_back("Varde-Session", session_in_reply(call));
  if (cluster != 0) response.headers.emplace_back("Varde-Cluster", format_hex(cluster));
  correct_routes(call, response);
  response.reserved = std::move(call.session.reserved);
  response.trace = call.session.trace;
  compress_if_asked(request, response);
  co_return std::move(response);
}

}  // namespace varde
