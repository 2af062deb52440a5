// The landing page and the conformance declaration.
#include "api/service/service.h"

#include "api/routes.h"

namespace varde::api {

JsonText service_links(const Call& call) {
  const std::string url = call.service_url();
  return JsonText::array(
      {link("self", kJson, url + "/"), link("service-desc", kOpenApiJson, url + "/api"),
       link("conformance", kJson, url + "/conformance"), link("data", kJson, url + "/collections"),
       link("http://www.opengis.net/def/rel/ogc/1.0/tiling-schemes", kJson, url + "/tileMatrixSets")});
}

Reply get_landing_page(Call& call) {
  co_return respond(
      200, JsonText::object(
               {{"title", "Varde"}, {"description", "The live map"}, {"links", service_links(call)}}));
}

Reply get_conformance(Call& /*call*/) { co_return conformance(/*with_cql=*/true); }

HttpResponse conformance(bool with_cql) {
  // Each has a test in tests/api/test_api_ogc.py, which fails on a class that has none.
  std::vector<const char*> names{
      "ogcapi-features-1/1.0/conf/core",
      "ogcapi-features-1/1.0/conf/geojson",
      "ogcapi-features-1/1.0/conf/oas30",
      "ogcapi-features-2/1.0/conf/crs",
      "ogcapi-features-3/1.0/conf/queryables",
      "ogcapi-features-3/1.0/conf/filter",
      "ogcapi-features-3/1.0/conf/features-filter",
      "ogcapi-features-4/1.0/conf/create-replace-delete",
      "ogcapi-features-4/1.0/conf/update",
      "ogcapi-features-4/1.0/conf/features",
      "ogcapi-features-4/1.0/conf/optimistic-locking-etags",
      "ogcapi-features-5/1.0/conf/schemas",
      "ogcapi-tiles-1/1.0/conf/core",
      "ogcapi-tiles-1/1.0/conf/tileset",
      "ogcapi-tiles-1/1.0/conf/tilesets-list",
      "ogcapi-tiles-1/1.0/conf/geodata-tilesets",
      "ogcapi-tiles-1/1.0/conf/mvt",
      "cql2/1.0/conf/cql2-text",
      "cql2/1.0/conf/basic-cql2",
      "cql2/1.0/conf/advanced-comparison-operators",
      "cql2/1.0/conf/case-insensitive-comparison",
      "cql2/1.0/conf/basic-spatial-functions",
  };
  if (!with_cql) std::erase_if(names, [](std::string_view name) { return name.starts_with("cql2/"); });
  const JsonText classes = JsonText::array_of(
      names, [](const char* name) { return std::string("http://www.opengis.net/spec/") + name; });
  return respond(200, JsonText::object({{"conformsTo", classes}}));
}

}  // namespace varde::api
