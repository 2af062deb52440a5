// One request on its way through a route, and the replies that routes make.
#pragma once

#include <boost/container/small_vector.hpp>

#include "api/api.h"
#include "api/http/json_text.h"
#include "api/http/url.h"
#include "base/env/meter.h"
#include "base/env/promises.h"
#include "base/soon.h"
#include "coordinator/database.h"

namespace varde::api {

inline constexpr std::string_view kJson = "application/json";
inline constexpr std::string_view kGeoJson = "application/geo+json";
inline constexpr std::string_view kSchemaJson = "application/schema+json";
inline constexpr std::string_view kOpenApiJson = "application/vnd.oai.openapi+json;version=3.0";

inline constexpr uint32_t kMaxLimit = 10'000;
// Short enough that a wait for the catalogue and then one for a shard still end within 10 seconds.
inline constexpr Duration kCatalogPatience = 2s;
// Before the real work, which may take most of a request's ten seconds.
inline constexpr Duration kRefreshPatience = 1s;

class Profile;
const Profile& plain_profile();

// What a request's Accept header asks for.
struct Encoding {
  bool binary = false;
  bool compact = false;  // Version 2 of the binary encoding.
  bool ordered = true;   // The rows within a page.

  static Encoding accepted_by(const HttpRequest& request);
};

struct Call : Services {
  const HttpRequest& request;
  Session session;
  const Profile* profile = &plain_profile();
  RecentSteps* recent_steps = nullptr;   // This host's.
  Callers* callers = nullptr;            // Likewise, with `access`.
  bool is_barred = false;                // By its rights, and before its retry key was looked up.
  bool is_stranger = access != nullptr;  // Until a token has shown more rights than everyone has.
  std::string logged;                    // How the log of administrators' actions names it, if at all.

  // From the path, decoded.
  WorkspaceId workspace = kLiveMap;
  std::string_view profile_root;  // What links have in their paths to name the profile, if anything.
  std::optional<Opening> opening;
  std::string collection;
  std::string id;  // Of whatever else the path names: a feature, a snapshot, a dependency or a node.

  struct Parameter {
    std::string_view name;
    std::string value;
  };
  boost::container::small_vector<Parameter, 6> parameters;

  // Of a request to the catalogue that has a retry key: the record that this try would leave, and that of an
  // earlier try, which has done the work. See api/write/keys.h.
  std::optional<KeyedRequest> keyed, earlier;
  std::string_view foreign_session;  // Its Varde-Session, if another cluster signed that.
  Encoding wanted = Encoding::accepted_by(request);

  [[nodiscard]] std::optional<std::string_view> parameter(std::string_view name) const {
    for (const Parameter& given : parameters) {
      if (given.name == name) return given.value;
    }
    return std::nullopt;
  }
  [[nodiscard]] std::optional<std::string_view> header(std::string_view lower_case_name) const {
    for (const auto& [name, value] : request.headers) {
      if (name == lower_case_name) return value;
    }
    return std::nullopt;
  }
  [[nodiscard]] Result<uint32_t> limit(uint32_t otherwise) const;  // At most kMaxLimit.
  [[nodiscard]] Result<bool> flag(std::string_view name, bool otherwise) const;
  [[nodiscard]] bool wants_binary() const { return wanted.binary; }
  [[nodiscard]] bool wants_compact() const { return wanted.compact; }
  [[nodiscard]] bool wants_order() const { return wanted.ordered; }
  [[nodiscard]] bool sent_binary() const;
  // Both are empty without an Idempotency-Key.
  [[nodiscard]] Result<std::string> retry_key() const;
  [[nodiscard]] Result<std::string> retry_key_with_body() const;
  [[nodiscard]] Instant deadline() const { return env.now() + kRequestTime - session.spent; }
  // For the one command by which the request changes the catalogue. The note is for its repeats.
  [[nodiscard]] Errand errand(Instant until, Bytes note = {}) {
    if (keyed) keyed->note = std::move(note);
    return {until, keyed, session.unkeyed};
  }

  // URLs as the client reaches them.
  [[nodiscard]] std::string origin() const;
  [[nodiscard]] std::string service_url() const;  // Of the live map or the workspace.
  [[nodiscard]] std::string collection_url(std::string_view name) const;
  // This request's URL, with a cursor in place of its own.
  [[nodiscard]] std::string page_url(std::string_view cursor) const;
};

using Reply = Task<Result<HttpResponse>>;

HttpResponse respond(int status, std::string_view type, Bytes body);
HttpResponse respond(int status, JsonText json);
HttpResponse created(std::string location, JsonText json);
inline HttpResponse no_content() { return {.status = 204}; }

// application/problem+json.
HttpResponse problem(int status, std::string_view code, std::string_view detail,
                     std::vector<JsonText::Member> more = {});
HttpResponse problem(const Error& error);

inline Task<> refresh_if_possible(Call& call) {
  std::ignore = co_await call.catalog.refresh(call.env.now() + kRefreshPatience);
}

// Runs a lookup in the cached catalogue, and runs it again in a fresh one before believing "not found".
template <class Lookup>
Task<std::invoke_result_t<Lookup>> look_up(Call& call, Lookup lookup) {
  if (auto found = lookup(); !found.is(Errc::not_found)) co_return std::move(found);
  const Status refreshed = co_await call.catalog.refresh(call.env.now() + kRefreshPatience);
  if (!refreshed) co_return Error{Errc::unavailable, refreshed.error().detail};
  co_return lookup();
}

}  // namespace varde::api
