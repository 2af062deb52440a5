// The OpenAPI document: paths from the table of routes, and components from api/components.json.
#include <map>

#include "api/read/binary.h"
#include "api/routes.h"
#include "api/service/service.h"
#include "api/tiles/tiles.h"
#include "api/write/joints.h"

namespace varde::api {
namespace {

constexpr std::string_view kComponents =
#include "api/components.inc"
    ;

JsonText reference(std::string_view kind, std::string_view name) {
  return JsonText::object({{"$ref", fmt::format("#/components/{}/{}", kind, name)}});
}

JsonText content(std::string_view schema) {
  if (schema.empty()) return {};
  if (schema == Route::kBinary) return JsonText::object({{binary::kMediaType, JsonText::object({})}});
  if (schema == "Tile") return JsonText::object({{kVectorTile, JsonText::object({})}});
  std::string_view type = kJson;
  if (schema == "Page" || schema == "Feature") type = kGeoJson;
  if (schema == "Patch") type = "application/merge-patch+json";
  const bool also_binary = schema == "Page" || schema == "Transaction";
  return JsonText::object(
      {{type, JsonText::object({{"schema", reference("schemas", schema)}})},
       {binary::kMediaType, also_binary ? JsonText::object({}) : JsonText()},
       {binary::kCompactMediaType, schema == "Page" ? JsonText::object({}) : JsonText()}});
}

JsonText operation(const Route& route, std::string_view path) {
  std::vector<std::string_view> names;
  while (!path.empty()) {
    const std::string_view segment = take_until(path, '/');
    if (segment.starts_with('{')) names.push_back(segment.substr(1, segment.size() - 2));
  }
  names.insert(names.end(), route.parameters.begin(), route.parameters.end());
  names.emplace_back("Varde-Session");
  if (route.handler == search_items) names.emplace_back("Varde-Read");
  if (route.handler == get_tile) names.emplace_back("If-None-Match");
  if (route.records_keys()) names.emplace_back("Idempotency-Key");
  if (takes_parting(route)) names.insert(names.end(), {"Varde-Seen", "Varde-Dropped", "Varde-Parts"});
  if (route.handler == sync_copy && route.method == "POST")
    names.insert(names.end(), {"Varde-Drawn-In", "Varde-Empty"});
  if (route.writes_features()) {
    names.emplace_back("Varde-Withdraw");
    if (route.method != "DELETE") names.insert(names.end(), {"Content-Crs", "Varde-Uuids"});
    if (route.method != "POST") names.insert(names.end(), {"If-Match", "If-None-Match"});
  }
  const JsonText success = JsonText::object({{"description", "Done"}, {"content", content(route.reply)}});
  return JsonText::object({
      {"summary", route.summary},
      {"parameters",
       JsonText::array_of(names, [](std::string_view name) { return reference("parameters", name); })},
      {"requestBody", route.body.empty() ? JsonText() : JsonText::object({{"content", content(route.body)}})},
      {"responses", JsonText::object({{std::to_string(route.status), success},
                                      {"default", reference("responses", "Problem")}})},
  });
}

JsonText paths(WorkspaceId workspace) {
  static const std::map<std::string_view, std::string_view> lower_case{
      {"GET", "get"}, {"POST", "post"}, {"PUT", "put"}, {"PATCH", "patch"}, {"DELETE", "delete"}};
  std::map<std::string, std::vector<JsonText::Member>> operations;
  for (const Route& route : routes()) {
    const auto add = [&](const std::string& path) {
      operations[path.empty() ? "/" : path].emplace_back(lower_case.at(route.method), operation(route, path));
    };
    if (route.serves(workspace)) add(std::string(route.path));
    if (workspace == kLiveMap && route.root != Route::Root::live) {
      add(fmt::format("/workspaces/{{workspaceId}}{}", route.path));
    }
  }
  std::vector<JsonText::Member> members;
  members.reserve(operations.size());
  for (const auto& [path, methods] : operations) members.emplace_back(path, JsonText::object(methods));
  return JsonText::object(members);
}

}  // namespace

Reply get_openapi(Call& call) { co_return openapi_document(call, paths(call.workspace)); }

HttpResponse openapi_document(const Call& call, JsonText paths) {
  JsonText document = JsonText::object({
      {"openapi", "3.0.3"},
      {"info", JsonText::object({{"title", "Varde"}, {"version", "1"}})},
      {"servers", JsonText::array({JsonText::object({{"url", call.service_url()}})})},
      {"paths", std::move(paths)},
      {"components", JsonText::raw(Bytes(kComponents))},
  });
  return respond(200, kOpenApiJson, std::move(document).text());
}

}  // namespace varde::api
