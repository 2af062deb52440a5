#include "api/compat/qgis_schema.h"

#include "api/collection/dataset.h"
#include "api/collection/field_types.h"
#include "api/collection/schema.h"
#include "api/compat/given_types.h"
#include "api/compat/qgis_filters.h"
#include "api/routes.h"
#include "api/service/service.h"
#include "coordinator/workspace/keys.h"
#include "map/feature/json.h"

namespace varde::api {
namespace {

using namespace field_types;

constexpr uint32_t kNumbers = kIntegers | bits_of(uint64, real);

const Type& type_for_qgis(uint32_t kinds) {
  const Type& type = type_for(kinds);
  return within(type.holds, kIntegers | kDoubles) ? type : kAnything;
}

// A date survives it, but a date-time would lose its zone.
Bytes definition_for_qgis(uint32_t kinds, BytesView declared, size_t place) {
  const Type* stated = declared_type(declared);
  const bool of_dates = stated != nullptr && stated->holds == bits_of(date) && within(kinds, bits_of(date));
  return write(of_dates ? nullptr : &type_for_qgis(kinds | declared_kinds(declared)), declared, place);
}

GivenTypes given_to_qgis(const Schema& schema) {
  GivenTypes given;
  for (const auto& [key, kinds, declared] : schema.fields)
    given[key] = kinds | declared_type(definition_for_qgis(kinds, declared, 0))->holds;
  return given;
}

// A value that leads it to the same type.
BytesView example_for_qgis(uint32_t kinds) {
  const BytesView name = type_for_qgis(kinds).name;
  if (name == kString) return R"("text")";
  return name == kInteger ? "1099511627776" : "0.5";
}

// A plugin that makes its own URLs has no opening, and gets values as they are stored.
DefineField definer(const Call& call) { return call.opening ? definition_for_qgis : field_definition; }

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

}  // namespace

bool is_meant_as_json(ValueKind spelt, uint32_t kinds) {
  const auto both_have = [&](uint32_t some) { return (bits_of(spelt) & some) != 0 && (kinds & some) != 0; };
  if (both_have(kLists) || both_have(bits_of(object))) return true;
  return (kinds & kTexts) == 0 && (both_have(kNumbers) || both_have(bits_of(boolean)));
}

bool may_be_number_or_text(ValueKind spelt, uint32_t kinds) {
  return (bits_of(spelt) & kNumbers) != 0 && (kinds & kNumbers) != 0 && (kinds & kTexts) != 0;
}

Task<Result<FieldKinds>> kinds_of_fields(Call& call) {
  Collection collection;
  const Schema schema = CO_TRY(co_await schema_of(call, collection));
  FieldKinds fields;
  for (const auto& [key, kinds, declared] : schema.fields) fields[key] = kinds | declared_kinds(declared);
  co_return fields;
}

Task<Result<Bytes>> exemplar_for_qgis(Call& call) {
  CO_TRY(co_await confirm_descriptions(call));
  json::ObjectWriter properties;
  const FieldKinds fields = CO_TRY(co_await kinds_of_fields(call));
  for (const auto& [key, kinds] : fields) properties.add({key, example_for_qgis(kinds)});
  co_return make_feature({}, properties.finish());
}

Reply get_collection_for_qgis(Call& call) {
  HttpResponse description = CO_TRY(co_await get_collection(call));
  Collection collection;
  const Result<Schema> schema = co_await schema_of(call, collection);
  // Its next request is for the conformance classes, and does not name the collection.
  if (schema && call.opening && !needs_cql_in_qgis(*schema)) {
    call.recent_steps->record(note_of_no_cql(call), Done{});
    if (may_store_note(call)) {
      std::ignore = co_await call.database.keys().note(note_of_no_cql(call), call.opening->home(),
                                                       call.env.now() + kRefreshPatience);
    }
  }
  if (schema && schema->fields.size() <= kMostFields)
    co_await record_given_types(call, collection.id, given_to_qgis(*schema));
  if (schema ? schema->fields.size() <= kMostFields : !schema.is(Errc::too_large))
    co_return std::move(description);
  co_return fail(Errc::too_large,
                 "QGIS cannot show a layer of more than {} fields: declare a schema with those that you need",
                 kMostFields);
}

// With CQL2, QGIS sends only TRUE of a filter `a AND TRUE`, and never tests the rest.
Reply get_conformance_for_qgis(Call& call) {
  if (!call.opening) co_return conformance(/*with_cql=*/true);
  if (call.recent_steps->find(note_of_no_cql(call))) co_return conformance(/*with_cql=*/false);
  const Result<bool> needless = co_await call.database.keys().is_noted(
      note_of_no_cql(call), call.opening->home(), call.env.now() + kRefreshPatience);
  co_return conformance(/*with_cql=*/!needless || !*needless);
}

Reply get_schema_for_qgis(Call& call) { return describe_fields(call, definer(call)); }

Reply get_queryables_for_qgis(Call& call) {
  CO_TRY(co_await confirm_descriptions(call));
  Collection collection;
  Schema schema = CO_TRY(co_await schema_of(call, collection));
  const std::map<std::string, std::string> spellings = spellings_for_qgis(schema);
  std::erase_if(schema.fields,
                [&](const auto& field) { return !spellings.contains(json::unquote(field.key)); });
  for (Schema::Field& field : schema.fields) field.key = json::quote(spellings.at(json::unquote(field.key)));
  co_return schema_document(
      call, "/queryables",
      co_await flat_properties(call.env, schema, spellings.empty() ? "" : kGeometryKey, definer(call)));
}

}  // namespace varde::api
