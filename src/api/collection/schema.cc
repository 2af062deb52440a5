// A collection's schema: what was declared, widened and completed so that it is true of every feature. It
// tells GIS clients which fields to offer. rules.h is about enforcing what was declared.
#include "api/collection/schema.h"

#include "api/collection/dataset.h"
#include "api/collection/field_types.h"
#include "api/collection/outage.h"
#include "api/routes.h"
#include "base/env/meter.h"
#include "map/feature/json.h"

namespace varde::api {
namespace {

constexpr Duration kField = 300ns;

// Declared fields come first, and the others in the order in which features have them. Where those would be
// too many, the declaration chooses.
Task<Schema> combine(Env& env, BytesView declared, Traits traits) {
  const auto take = [&](BytesView key) {
    const auto found = traits.fields.extract(Bytes(key));
    return found ? found.mapped().kinds : 0;
  };
  const std::string format = geometry_format(take(Traits::kGeometry), json::find(declared, kGeometryKey));
  Schema schema{.geometry = JsonText::object({{"x-ogc-role", "primary-geometry"}, {"format", format}})};
  for (const auto& [key, definition] : json::members(declared)) {
    if (key != kGeometryKey) schema.fields.push_back({Bytes(key), take(key), definition});
  }
  if (!schema.fields.empty() && schema.fields.size() + traits.fields.size() > kMostFields) co_return schema;
  Meter meter(env);
  std::multimap<uint32_t, Schema::Field> others;
  for (; !traits.fields.empty(); traits.fields.erase(traits.fields.begin())) {
    if (meter.spent()) co_await meter.refill();
    charge(kField);
    const auto& [key, field] = *traits.fields.begin();
    others.insert({field.place, {key, field.kinds}});
  }
  schema.fields.reserve(schema.fields.size() + others.size());
  for (; !others.empty(); others.erase(others.begin())) {
    if (meter.spent()) co_await meter.refill();
    charge(kField);
    schema.fields.push_back(std::move(others.begin()->second));
  }
  co_return schema;
}

// Clients know the geometry by its role, so it gives way to a property that has its name.
Bytes geometry_key(const Schema& schema) {
  Bytes key(kGeometryKey);
  while (std::ranges::find(schema.fields, key, &Schema::Field::key) != schema.fields.end())
    key.insert(key.size() - 1, "_");
  return key;
}

}  // namespace

Task<Result<Schema>> schema_of(Call& call, Collection& collection) {
  collection = CO_TRY(co_await look_up(call, [&call] { return find_collection(call, call.collection); }));
  const BytesView declared = Description::of(collection).properties;
  Result<Traits> traits = co_await traits_of(call, collection.id);
  if (traits.is(Errc::too_large) && !declared.empty()) traits = Traits{};
  if (!traits) co_return traits.error();
  co_return co_await combine(call.env, declared, *std::move(traits));
}

HttpResponse schema_document(const Call& call, std::string_view path, const JsonText& properties,
                             BytesView enforced) {
  const BytesView others = json::find(enforced, R"("additionalProperties")");
  return respond(
      200, kSchemaJson,
      JsonText::object(
          {{"$schema", "https://json-schema.org/draft/2020-12/schema"},
           {"$id", call.collection_url(call.collection).append(path)},
           {"$comment",
            is_in_an_outage(call)
                ? JsonText("partial: a shard has no majority, so fields of its last commits may be missing")
                : JsonText()},
           {"title", call.collection},
           {"type", "object"},
           {"properties", properties},
           {"required", JsonText::raw(Bytes(json::find(enforced, R"("required")")))},
           {"additionalProperties", JsonText::raw(Bytes(others.empty() ? "true" : others))}})
          .text());
}

Task<JsonText> flat_properties(Env& env, const Schema& schema, BytesView geometry, DefineField define) {
  json::ObjectWriter properties;
  if (!geometry.empty()) properties.add({geometry, JsonText(schema.geometry).text()});
  Meter meter(env);
  for (size_t place = 1; const auto& [key, kinds, declared] : schema.fields) {
    if (meter.spent()) co_await meter.refill();
    charge(kField);
    if (key != geometry) properties.add({key, define(kinds, declared, place++)});
  }
  co_return JsonText::raw(properties.finish());
}

Reply describe_fields(Call& call, DefineField define) {
  const auto form = call.parameter("profile");
  if (form && *form != "geojson") co_return fail(Errc::invalid, "profile must be geojson, not '{}'", *form);
  CO_TRY(co_await confirm_descriptions(call));
  if (form) co_return co_await feature_schema(call);
  Collection collection;
  const Schema schema = CO_TRY(co_await schema_of(call, collection));
  const JsonText properties = co_await flat_properties(call.env, schema, geometry_key(schema), define);
  co_return schema_document(call, "/schema", properties,
                            collection.rules ? BytesView(collection.rules->keywords) : "");
}

Reply get_schema(Call& call) { return describe_fields(call, field_definition); }

Reply get_queryables(Call& call) {
  CO_TRY(co_await confirm_descriptions(call));
  Collection collection;
  const Schema schema = CO_TRY(co_await schema_of(call, collection));
  co_return schema_document(call, "/queryables",
                            co_await flat_properties(call.env, schema, kGeometryKey, field_definition));
}

}  // namespace varde::api
