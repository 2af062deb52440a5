// A collection's schema: what was declared, widened and completed so that it is true of every feature. It
// tells GIS clients which fields to offer. rules.h is about enforcing what was declared.
#include "api/schema.h"

#include "api/dataset.h"
#include "api/field_types.h"
#include "api/gdal.h"
#include "api/qgis.h"
#include "api/routes.h"
#include "db/keys.h"

namespace varde::api {
namespace {

struct Schema {
  struct Field {
    Bytes key;  // With its quotes.
    uint32_t kinds = 0;
    BytesView declared;
  };
  std::vector<Field> fields;
  JsonText geometry;
};

// QGIS shows no feature of a layer with more fields than its SQLite cache has columns.
constexpr size_t kMostFieldsForQgis = 1990;
constexpr BytesView kGeometryKey = R"("geometry")";

// Declared fields come first, and the others in the order in which features have them. Where those would be
// too many, the declaration chooses.
Schema combine(BytesView declared, Traits traits) {
  const auto take = [&](BytesView key) {
    const auto found = traits.fields.extract(Bytes(key));
    return found ? found.mapped().kinds : 0;
  };
  const std::string format = geometry_format(take(Traits::kGeometry), json::find(declared, kGeometryKey));
  Schema schema{.geometry = JsonText::object({{"x-ogc-role", "primary-geometry"}, {"format", format}})};
  for (const auto& [key, definition] : json::members(declared)) {
    if (key != kGeometryKey) schema.fields.push_back({Bytes(key), take(key), definition});
  }
  if (!schema.fields.empty() && schema.fields.size() + traits.fields.size() > kMostFieldsForQgis)
    return schema;
  std::multimap<uint32_t, Schema::Field> others;
  for (const auto& [key, field] : traits.fields) others.insert({field.place, {key, field.kinds}});
  for (auto& [place, field] : others) schema.fields.push_back(std::move(field));
  return schema;
}

// The schema points into the collection.
Task<Result<Schema>> schema_of(Call& call, Collection& collection) {
  collection = CO_TRY(co_await look_up(call, [&call] { return find_collection(call, call.collection); }));
  const BytesView declared = Description::of(collection).properties;
  Result<Traits> traits = co_await call.database.survey(call.session, call.workspace, collection.id);
  if (traits.is(Errc::too_large) && !declared.empty()) traits = Traits{};
  co_return combine(declared, CO_TRY(std::move(traits)));
}

// GDAL and QGIS would take a refusal for "no fields". They have just asked for the collection's description.
Task<Status> confirm_unless_for_gis(Call& call) {
  if (is_from_gdal(call) || is_from_qgis(call)) co_return Done{};
  co_return co_await confirm_descriptions(call);
}

HttpResponse document(const Call& call, std::string_view path, const JsonText& properties,
                      BytesView enforced = {}) {
  const BytesView others = json::find(enforced, R"("additionalProperties")");
  return respond(
      200, kSchemaJson,
      JsonText::object({{"$schema", "https://json-schema.org/draft/2020-12/schema"},
                        {"$id", call.collection_url(call.collection).append(path)},
                        {"title", call.collection},
                        {"type", "object"},
                        {"properties", properties},
                        {"required", JsonText::raw(Bytes(json::find(enforced, R"("required")")))},
                        {"additionalProperties", JsonText::raw(Bytes(others.empty() ? "true" : others))}})
          .text());
}

// Clients know the geometry by its role, so it gives way to a property that has its name.
Bytes geometry_key(const Schema& schema) {
  Bytes key(kGeometryKey);
  while (std::ranges::find(schema.fields, key, &Schema::Field::key) != schema.fields.end())
    key.insert(key.size() - 1, "_");
  return key;
}

JsonText flat_properties(const Call& call, const Schema& schema, BytesView geometry) {
  const auto define = is_from_qgis_layer(call) ? definition_for_qgis : field_definition;
  json::ObjectWriter properties;
  if (!geometry.empty()) properties.add({geometry, JsonText(schema.geometry).text()});
  for (size_t place = 1; const auto& [key, kinds, declared] : schema.fields) {
    if (key != geometry) properties.add({key, define(kinds, declared, place++)});
  }
  return JsonText::raw(properties.finish());
}

std::map<std::string, std::string> spellings_for_qgis(const Schema& schema) {
  std::vector<std::string> names;
  for (const Schema::Field& field : schema.fields) names.push_back(json::unquote(field.key));
  return queryables_for_qgis(names);
}

// Without CQL2, QGIS would send a test of a field of dates as `datetime`.
bool needs_cql_in_qgis(const Schema& schema) {
  const auto has_dates = [](const Schema::Field& field) {
    return json::find(field.declared, R"("format")") == R"("date")";
  };
  return std::ranges::any_of(schema.fields, has_dates) || !spellings_for_qgis(schema).empty();
}

Bytes note_of_no_cql(const Call& call) { return call.opening->token + " needs no CQL2"; }

JsonText properties_for_qgis(const Call& call, Schema schema) {
  const std::map<std::string, std::string> spellings = spellings_for_qgis(schema);
  std::erase_if(schema.fields,
                [&](const auto& field) { return !spellings.contains(json::unquote(field.key)); });
  for (Schema::Field& field : schema.fields) field.key = json::quote(spellings.at(json::unquote(field.key)));
  return flat_properties(call, schema, spellings.empty() ? "" : kGeometryKey);
}

// The schema of a whole GeoJSON feature, which is the form that GDAL reads.
Reply feature_schema(Call& call) {
  Collection collection;
  const Schema schema = CO_TRY(co_await schema_of(call, collection));
  const Page page = CO_TRY(co_await first_rows(
      call, call.session,
      {.workspace = call.workspace, .query = {.collection = collection.id}, .limit = 1, .track = false}));
  std::map<BytesView, BytesView> first;
  for_each_row(page.rows, [&](Feature feature, Timestamp /*version*/) {
    for (const auto& [key, value] : json::members(feature.properties())) first[key] = value;
  });
  json::ObjectWriter properties;
  for (size_t place = 1; const auto& [key, kinds, declared] : schema.fields) {
    if (is_from_gdal(call) ? gdal_must_sample(key) : key.find('/') != Bytes::npos) continue;
    if (const auto definition = definition_for_gdal(kinds, declared, place++, first[key]))
      properties.add({key, *definition});
  }
  const JsonText nested =
      JsonText::object({{"type", "object"}, {"properties", JsonText::raw(properties.finish())}});
  co_return document(call, "/schema?profile=geojson", JsonText::object({{"properties", nested}}));
}

}  // namespace

Task<Result<FieldKinds>> kinds_of_fields(Call& call) {
  Collection collection;
  const Schema schema = CO_TRY(co_await schema_of(call, collection));
  FieldKinds fields;
  for (const auto& [key, kinds, declared] : schema.fields) fields[key] = kinds | declared_kinds(declared);
  co_return fields;
}

Task<Result<Bytes>> exemplar_for_qgis(Call& call) {
  json::ObjectWriter properties;
  const FieldKinds fields = CO_TRY(co_await kinds_of_fields(call));
  for (const auto& [key, kinds] : fields) properties.add({key, example_for_qgis(kinds)});
  co_return make_feature({}, properties.finish());
}

Task<bool> may_offer_cql(Call& call) {
  if (!is_from_qgis_layer(call)) co_return true;
  const Result<bool> needless = co_await call.database.keys().is_noted(
      note_of_no_cql(call), call.opening->home(), call.env.now() + kRefreshPatience);
  co_return !needless || !*needless;
}

Task<Status> prepare_layer_for_qgis(Call& call) {
  Collection collection;
  const Result<Schema> schema = co_await schema_of(call, collection);
  // Its next request is for the conformance classes, and does not name the collection.
  if (schema && call.opening && !needs_cql_in_qgis(*schema)) {
    std::ignore = co_await call.database.keys().note(note_of_no_cql(call), call.opening->home(),
                                                     call.env.now() + kRefreshPatience);
  }
  if (schema ? schema->fields.size() <= kMostFieldsForQgis : !schema.is(Errc::too_large)) co_return Done{};
  co_return fail(Errc::too_large,
                 "QGIS cannot show a layer of more than {} fields: declare a schema with those that you need",
                 kMostFieldsForQgis);
}

Reply get_schema(Call& call) {
  const auto profile = call.parameter("profile");
  if (profile && *profile != "geojson")
    co_return fail(Errc::invalid, "profile must be geojson, not '{}'", *profile);
  CO_TRY(co_await confirm_unless_for_gis(call));
  if (profile) co_return co_await feature_schema(call);
  Collection collection;
  const Schema schema = CO_TRY(co_await schema_of(call, collection));
  co_return document(call, "/schema", flat_properties(call, schema, geometry_key(schema)),
                     collection.rules ? BytesView(collection.rules->keywords) : "");
}

Reply get_queryables(Call& call) {
  // Then it tests every filter itself. See get_openapi().
  if (names_itself_gdal(call)) co_return document(call, "/queryables", JsonText::object({}));
  CO_TRY(co_await confirm_unless_for_gis(call));
  Collection collection;
  const Schema schema = CO_TRY(co_await schema_of(call, collection));
  co_return document(
      call, "/queryables",
      is_from_qgis(call) ? properties_for_qgis(call, schema) : flat_properties(call, schema, kGeometryKey));
}

}  // namespace varde::api
