#include "api/opening.h"

#include "api/gdal.h"
#include "api/qgis.h"
#include "api/routes.h"
#include "base/hash.h"

namespace varde::api {
namespace {

constexpr Format kOpeningsFormat = 3;  // Behind a balancer, an older node would not know such a URL.
// A token is a session's, then the base, and then a random number, whose last digit tells the client.
constexpr size_t kNumberChars = 16;

Result<Opening> parse_opening(Call& call, std::string_view token) {
  const Error unknown = fail(Errc::not_found, "there is nothing at {}{}", kOpened, token);
  if (token.size() <= 2 * kNumberChars) return unknown;
  const std::string_view session = token.substr(0, token.size() - 2 * kNumberChars);
  const Result<std::optional<Timestamp>> at = call.database.parse_session(session);
  const std::optional<Timestamp> base = parse_timestamp(token.substr(session.size(), kNumberChars));
  if (!at || !base || !parse_hex(token.substr(session.size() + kNumberChars))) return unknown;
  return Opening{std::string(token), at->value_or(kNever), *base};
}

bool is_where_qgis_begins(const Route& route) {
  return route.handler == get_landing_page || route.handler == get_workspace;
}

}  // namespace

Key Opening::home() const { return off_map_key(hash64(token)); }

Result<std::string_view> enter_opening(Call& call, std::string_view path) {
  if (!path.starts_with(kOpened)) return path;
  path.remove_prefix(kOpened.size());
  const std::string_view token = path.substr(0, path.find('/'));
  call.opening = TRY(parse_opening(call, token));
  return path.substr(token.size());
}

// QGIS makes its URLs from the landing page's links, and GDAL takes a collection's.
bool begins_to_open(const Call& call, const Route& route) {
  if (call.opening || call.catalog.format() < kOpeningsFormat) return false;
  if (is_where_qgis_begins(route)) return is_from_qgis(call);
  return (route.handler == list_collections || route.handler == get_collection) && may_be_from_gdal(call);
}

Task<Status> begin_opening(Call& call, const Route& route) {
  Timestamp base = kNever;
  if (call.workspace != kLiveMap)
    base = CO_TRY(co_await call.database.workspace(call.session, call.workspace)).base;
  Session present = call.session;
  call.database.catch_up(present);
  const uint64_t number = call.env.random().next() << 4 | (is_where_qgis_begins(route) ? 1 : 0);
  call.opening = {call.database.format_session(present) + format_timestamp(base) + format_hex(number),
                  *present.token, base};
  co_return Done{};
}

void SpoiltLayers::screen(const Call& call, Result<HttpResponse>& response) {
  constexpr size_t kMostLayers = 4096, kLongestUrl = 1024;
  if (!call.opening || !is_from_gdal(call)) return;
  const std::string_view target = call.request.target;
  constexpr std::string_view kCollections = "/collections/";
  const size_t start = target.find(kCollections);
  const size_t end = start == std::string_view::npos ? start : target.find('/', start + kCollections.size());
  if (end > kLongestUrl) return;
  const std::string_view layer = target.substr(0, end), rest = target.substr(end);
  const auto known = std::ranges::find(layers_, layer, [](const auto& one) { return one.first; });
  if (known != layers_.end()) {
    response = fail(known->second.code, "GDAL did not get this layer's fields, so open it again: {}",
                    known->second.detail);
    return;
  }
  const bool is_sample = rest.starts_with("/items?limit=") && rest.find('&') == std::string_view::npos;
  if (response || !(is_sample || rest.starts_with("/schema"))) return;
  if (layers_.size() == kMostLayers) layers_.pop_front();
  layers_.emplace_back(layer, response.error());
}

}  // namespace varde::api
