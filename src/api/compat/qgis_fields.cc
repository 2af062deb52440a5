#include "api/compat/qgis_fields.h"

#include "api/collection/field_types.h"
#include "api/collection/schema.h"
#include "api/compat/gdal.h"
#include "api/http/url.h"
#include "api/profile.h"
#include "api/routes.h"
#include "api/service/service.h"
#include "catalog/state/indexes.h"
#include "map/feature/filter_text.h"

namespace varde::api {
namespace {

using namespace field_types;

bool is_a_parameter(std::string_view name) {
  const Route& items = *std::ranges::find(routes(), &search_items, &Route::handler);
  return name == "f" || std::ranges::count(items.parameters, name) > 0;
}

std::set<std::string> fields_of(const Collection& collection) {
  std::set<std::string> names;
  for (const std::vector<std::string>& fields : indexed_fields(collection)) {
    for (const std::string& name : fields) {
      if (!is_a_parameter(name) && name.find('%') == std::string::npos) names.insert(name);
    }
  }
  return names;
}

// QGIS shows other values respelt, and would cut the digits of a fraction.
JsonText parameter_for(const Schema::Field& field) {
  const uint32_t kinds = field.kinds | declared_kinds(field.declared);
  if (!within(kinds, kTexts) && !within(kinds, kIntegers)) return {};
  const BytesView type = within(kinds, kTexts) ? kString : kInteger;
  return JsonText::object({{"name", JsonText::raw(field.key)},
                           {"in", "query"},
                           {"style", "form"},
                           {"explode", false},
                           {"schema", JsonText::object({{"type", JsonText::raw(Bytes(type))}})}});
}

// A plus sign is one.
Result<std::string> decoded(std::string_view text) { return percent_decode(text, false); }

// QGIS leaves the % of a text unescaped if two hex digits follow each, so 'a%20b' arrives just as 'a b' does.
Task<Status> check_unambiguous(Call& call, CollectionId collection, std::string_view name,
                               std::string_view sent) {
  Query query{.collection = collection,
              .filter = fmt::format("{} = {}", cql::quoted_name(name), cql::quoted_text(sent)),
              .filter_frame = FilterFrame{}};
  const Search search{.workspace = call.workspace, .query = std::move(query), .limit = 1, .track = false};
  if (CO_TRY(co_await first_rows(call, call.session, search)).count == 0) co_return Done{};
  co_return fail(Errc::invalid,
                 "QGIS may have taken a % out of {}; write IN ('...') in place of =", json::excerpt(sent));
}

}  // namespace

// GDAL within QGIS reads it too, and must not take them for queryables. It follows no reference that has an
// empty step.
Reply get_openapi_with_fields(Call& call) {
  std::vector<std::string> names;
  for (const auto& [name, collection] : call.catalog.view().collections) {
    if (call.session.may_read(name) && !fields_of(collection).empty()) names.push_back(name);
  }
  json::ObjectWriter paths, defined;
  paths.add({json::quote(kItemsPath), items_for_gdal("")});
  size_t count = 0;
  // A layer must open even if a schema cannot be had. QGIS then tests those filters itself.
  const Instant deadline = call.env.now() + kCatalogPatience;
  for (std::string& name : names) {
    if (call.env.now() >= deadline) break;
    call.collection = std::move(name);
    Collection collection;
    const Result<Schema> schema = co_await within(call.env, deadline - call.env.now(),
                                                  schema_of(call, collection), Error{Errc::unavailable});
    if (!schema) continue;
    const std::set<std::string> fields = fields_of(collection);
    Bytes references;
    for (const Schema::Field& field : schema->fields) {
      const Bytes parameter = fields.contains(json::unquote(field.key)) ? parameter_for(field).text() : "";
      if (parameter.empty()) continue;
      defined.add({fmt::format(R"("{}")", ++count), parameter});
      references += fmt::format(R"(,{{"$ref":"#/paths/x-fields//{}"}})", count);
    }
    paths.add({json::quote(fmt::format("/collections/{}/items", call.profile->listed_id(collection.name))),
               items_for_gdal(references)});
  }
  call.collection.clear();
  if (count > 0) paths.add({R"("x-fields")", fmt::format(R"({{"":{}}})", defined.finish())});
  co_return openapi_document(call, JsonText::raw(paths.finish()));
}

Task<Status> add_field_parameters(Call& call, Query& query) {
  std::string_view rest = call.request.target;
  for (take_until(rest, '?'); !rest.empty();) {
    std::string_view sent = take_until(rest, '&');
    if (sent.empty() || sent == "f=json" || sent == "f=geojson") continue;
    const std::string_view spelt = take_until(sent, '=');
    if (call.parameter(spelt)) continue;
    const std::string name = CO_TRY(decoded(spelt)), value = CO_TRY(decoded(sent));
    const Collection* collection = call.catalog.view().collection_with(query.collection);
    if (collection == nullptr || !fields_of(*collection).contains(name)) {
      co_return fail(Errc::invalid,
                     "unknown query parameter '{}'; if an index has been dropped, open the layer again",
                     name);
    }
    if (value != sent && !call.parameter("cursor"))
      CO_TRY(co_await check_unambiguous(call, query.collection, name, sent));
    // A text is equal to the number that it spells.
    const std::string term = fmt::format("{} = {}", cql::quoted_name(name), cql::quoted_text(value));
    query.filter = query.filter.empty() ? term : fmt::format("({}) AND {}", query.filter, term);
    if (!query.filter_frame) query.filter_frame.emplace();
  }
  co_return Done{};
}

}  // namespace varde::api
