#include "api/compat/choice.h"

namespace varde::api {
namespace {

bool describes_collections(std::string_view path) {
  return path.starts_with("/collections") && std::ranges::count(path, '/') <= 2;
}

// A layer of the `ogr` provider has the name of QGIS, whose network code it uses. It begins at the
// collections, and forbids caches. QGIS's own layers begin at the landing page.
bool is_gdal_within_qgis(const Call& call, std::string_view path) {
  if (call.opening) return call.opening->only_reads();
  return call.request.method == "GET" && describes_collections(path) && call.header("cache-control") &&
         call.header("accept") == kJson;
}

// Before 3.7 GDAL has no name at all. Such a request gets its links and its API document if it has just its
// headers, but values are respelled only behind those links.
bool is_nameless_gdal(const Call& call, std::string_view path) {
  if (call.request.method != "GET" || call.header("accept-encoding") != "gzip") return false;
  const auto accept = call.header("accept");
  if (path == "/api")
    return accept == fmt::format("{}, application/openapi+json;version=3.0, {}", kOpenApiJson, kJson);
  const bool takes_geojson = accept == "application/geo+json, application/json";
  if (call.opening) return call.opening->only_reads() && (takes_geojson || accept == kSchemaJson);
  return describes_collections(path) && (takes_geojson || accept == kJson);
}

const Profile& profile_by_name(const Call& call, std::string_view path) {
  const std::string_view name = name_of_client(call);
  if (name.starts_with("GDAL/") || (name.empty() && is_nameless_gdal(call, path))) return gdal_profile();
  if (name.starts_with("OWSLib")) return owslib_profile();
  // Whatever the user sets, it ends like " QGIS/34407/Debian".
  if (name.find("QGIS/") == std::string_view::npos) return plain_profile();
  return is_gdal_within_qgis(call, path) ? gdal_profile() : qgis_profile();
}

const Profile* profile_at(std::string_view root) {
  if (root == kQgisRoot) return &qgis_profile();
  if (root == kGdalRoot) return &gdal_profile();
  return root == kOwslibRoot ? &owslib_profile() : nullptr;
}

}  // namespace

Result<std::string_view> enter_profile(Call& call, std::string_view path) {
  const std::string_view root = path.substr(0, path.find('/', 1));
  const Profile* named = profile_at(root);
  if (named != nullptr) call.profile_root = root;
  path = TRY(enter_opening(call, path.substr(call.profile_root.size())));
  call.profile = named != nullptr ? named : &profile_by_name(call, path);
  // No GIS client reads the binary encoding.
  if (!call.profile->is_plain() && call.request.method == "GET" && call.wants_binary())
    call.profile = &plain_profile();
  return path;
}

uint32_t release_of_qgis(const Call& call) {
  std::string_view agent = name_of_client(call);
  agent.remove_prefix(std::min(agent.rfind("QGIS/"), agent.size()));
  take_until(agent, '/');
  return parse_number<uint32_t>(take_until(agent, '/')).value_or(0);
}

}  // namespace varde::api
