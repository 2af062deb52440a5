#include "api/access.h"

#include <openssl/evp.h>
#include <simdjson.h>
#include <spdlog/spdlog.h>

#include "api/auth/callers.h"
#include "api/collection/dataset.h"
#include "api/http/first_steps.h"
#include "api/names.h"
#include "catalog/admin.h"
#include "coordinator/context.h"

namespace varde::api {
namespace {

using Role = Account::Role;

// The token in an Authorization header. With Basic it is the password, and lies in `decoded`.
std::string_view token_in(std::string_view header, std::vector<unsigned char>& decoded) {
  const std::string_view scheme = take_until(header, ' ');
  const auto is = [&](std::string_view name) {
    return std::ranges::equal(scheme, name, {}, [](char letter) { return letter | 0x20; });
  };
  if (is("bearer")) return header;
  if (!is("basic")) return {};
  decoded.resize(header.size() + 1);
  EVP_DecodeBlock(decoded.data(), reinterpret_cast<const unsigned char*>(header.data()),
                  static_cast<int>(header.size()));
  std::string_view pair = reinterpret_cast<const char*>(decoded.data());
  take_until(pair, ':');
  return pair;
}

bool is_one_of(std::string_view path, std::initializer_list<std::string_view> paths) {
  return std::ranges::count(paths, path) > 0;
}

std::string_view first_segment(const Route& route) { return route.path.substr(0, route.path.find('/', 1)); }

bool manages_access(const Route& route) {
  return is_one_of(first_segment(route), {"/accounts", "/groups", "/issuer"});
}

bool defines_a_collection(const Route& route) {
  return route.method != "GET" && is_one_of(route.path, {"/collections", "/collections/{collectionId}"});
}

Role role_needed(const Route& route) {
  if (manages_access(route) || route.handler == delete_collection) return Role::admin;
  if ((route.method == "GET" && !route.decides_a_save) || first_segment(route) == "/snapshots")
    return Role::reader;
  // An import splits ahead of its data.
  return route.path.starts_with("/cluster") && route.handler != split_shards ? Role::admin : Role::editor;
}

// These name no collection in their paths, and heed grants themselves or show nothing of any collection.
// Every other such route, and so any new one, needs its role on everything.
bool heeds_grants(const Route& route) {
  if (role_needed(route) == Role::admin) return false;
  return is_one_of(first_segment(route),
                   {"/transactions", "/sync", "/changes", "/commits", "/snapshots", "/workspaces",
                    "/approval", "/dependencies", "/conflicts", "/violations", "/rebase", "/hold", "/commit",
                    "/map", "/tileMatrixSets"}) ||
         is_one_of(route.path, {"", "/conformance", "/api", "/collections", "/cluster/nodes",
                                "/cluster/routes", "/cluster/settings", "/cluster/splits"});
}

// Nothing that names people or nodes, and not the map page, which must make a browser ask for a token.
bool is_for_guests(const Call& call, const Route& route) {
  return call.workspace == kLiveMap && role_needed(route) == Role::reader && route.handler != get_history &&
         is_one_of(first_segment(route), {"/collections", "", "/conformance", "/api", "/tileMatrixSets"});
}

Error no_token() {
  return {Errc::unauthenticated,
          "send a token: as a Bearer token, as the password for Basic, or for `varde` in VARDE_TOKEN"};
}

Status check_grants(Call& call, const Route& route) {
  const Role needed = role_needed(route);
  Session& session = call.session;
  if (!session.rights) return require_role(session, needed);
  if (call.collection.empty()) {
    if (!heeds_grants(route)) return require_role(session, needed);
    if (session.role >= needed) return Done{};
    return fail(Errc::forbidden, "this needs the role {}, which {} has on no collection", name_of(needed),
                session.user);
  }
  if (!session.may_read(call.collection))
    return session.user.empty() ? no_token() : no_such_collection(call.collection);
  if (needed == Role::reader) return Done{};
  // The coordinator checks each feature.
  if ((route.writes_features() || route.decides_a_save) && session.role >= needed) return Done{};
  if (defines_a_collection(route)) session.admin = has_role(session, Role::admin, call.collection);
  return require_role(session, needed, call.collection);
}

Status admit(Call& call, const Route& route, const Caller& caller) {
  if (caller.expires != kForever && caller.expires <= call.admin.latest_date())
    return Error{Errc::unauthenticated, "the token has expired"};
  if (const auto meant = call.header("varde-account");
      meant && TRY(percent_decode(*meant, /*in_query=*/false)) != caller.name)
    return fail(Errc::forbidden, "the token is {}'s, but Varde-Account names someone else", caller.name);
  Session& session = call.session;
  session.user = caller.name;
  call.is_stranger = caller.is_guest;
  session.role = caller.role;
  session.rights = caller.rights;
  session.admin = caller.role == Role::admin && has_role(session, Role::admin);
  if (!caller.is_guest || is_for_guests(call, route)) return check_grants(call, route);
  return session.user.empty() ? no_token() : fail(Errc::forbidden, "{} has no grants", session.user);
}

Task<Status> authorize_node(Call& call, const Route& route, CertificateId certificate) {
  if (route.handler != admit_node && route.handler != get_cluster)
    co_return Error{Errc::forbidden, "a node's token serves only to join"};
  if (route.handler == admit_node) {
    const Instant began = call.env.now();
    CO_TRY(harmless(co_await call.catalog.refresh(call.deadline())));
    call.session.spent += call.env.now() - began;
  } else {
    // A replacement may be what the catalogue waits for. Its token is then judged like any other.
    co_await refresh_if_possible(call);
  }
  if (!call.catalog.view().barred.certificates.contains(certificate)) co_return Done{};
  co_return Error{Errc::forbidden, "this node's certificate has been revoked; `varde certs` makes a new one"};
}

Task<Status> authorize_afresh(Call& call, const Route& route, std::string token) {
  const Status learnt = co_await as_a_first_step(call, call.callers->inquire(token));
  if (learnt.is(Errc::not_found)) co_return Error{Errc::unauthenticated, learnt.error().detail};
  CO_TRY(learnt);
  if (const Caller* caller = call.callers->find(token)) co_return admit(call, route, *caller);
  co_return Error{Errc::unauthenticated, "the token is wrong, or has been revoked"};
}

bool is_administration(const Call& call, const Route& route) {
  if (route.method == "GET" || (call.session.user.empty() && !call.header("authorization"))) return false;
  if (route.handler == admit_node && call.session.user.empty()) return false;
  if (route.writes_features()) return call.session.admin && call.workspace != kLiveMap;
  // A backup or a restore has thousands of these between its beginning and its end.
  if (route.handler == renew_backup || route.path.ends_with("/pages") || route.path.ends_with("/parts") ||
      route.path.ends_with("/mark"))
    return false;
  if (role_needed(route) == Role::admin || defines_a_collection(route)) return true;
  return call.session.admin && (call.workspace != kLiveMap || first_segment(route) == "/snapshots");
}

// A token that is refused still names the account that it was made for, or pretends to have been.
std::string unverified_sender(const Call& call) {
  std::vector<unsigned char> decoded;
  const std::string_view token = token_in(find_header(call.request.headers, "authorization"), decoded);
  const size_t dot = token.rfind('.');
  const std::string_view name = token.substr(0, dot);
  constexpr size_t kSecretDigits = 32;
  if (dot == std::string_view::npos || token.size() - dot - 1 != kSecretDigits ||
      !simdjson::validate_utf8(name) || !check_account_name(name))
    return "unverified";
  return "unverified " + json::quote(name);
}

}  // namespace

Status require_role(const Session& session, Role role, std::optional<std::string_view> collection) {
  if (has_role(session, role, collection)) return Done{};
  if (!session.rights)
    return fail(Errc::forbidden, "this needs the role {}, and {} has the role {}", name_of(role),
                session.user, name_of(session.role));
  return fail(Errc::forbidden, "this needs the role {} on {}, which {} lacks", name_of(role),
              collection ? fmt::format("all of '{}'", *collection) : "everything", session.user);
}

Soon<Status> authorize(Call& call, const Route& route) {
  std::vector<unsigned char> decoded;
  const std::string_view token = token_in(find_header(call.request.headers, "authorization"), decoded);
  if (const Caller* caller = call.callers->find(token)) return admit(call, route, *caller);
  if (token.empty()) return no_token();
  if (const auto certificate = call.access->certificate_behind(token))
    return authorize_node(call, route, *certificate);
  return authorize_afresh(call, route, std::string(token));
}

void log_if_administration(Call& call, const Route& route) {
  if (!is_administration(call, route)) return;
  constexpr size_t kLongestBody = 4096;
  // Anyone can send a wrong token, so that must not make a long line.
  if (call.session.user.empty()) {
    constexpr size_t kLongestTarget = 300;
    const std::string_view target = call.request.target;
    call.logged = fmt::format("{} {} {}", unverified_sender(call), route.method,
                              json::quote(target.size() <= kLongestTarget ? target : route.path));
    spdlog::info("audit: {} asked", call.logged);
    return;
  }
  // Other bodies may hold an archive's secret, or features.
  const bool shows_body = manages_access(route) || defines_a_collection(route) ||
                          route.handler == patch_settings || route.handler == share_workspace;
  const std::string_view body = shows_body ? std::string_view(call.request.body).substr(0, kLongestBody) : "";
  call.logged =
      fmt::format("{} {} {}", json::quote(call.session.user), route.method, json::quote(call.request.target));
  spdlog::info("audit: {} asked{}", call.logged, body.empty() ? "" : " with " + json::quote(body));
}

void log_outcome(const Call& call, int status) { spdlog::info("audit: {} answered {}", call.logged, status); }

}  // namespace varde::api
