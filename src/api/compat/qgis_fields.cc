#include "api/compat/qgis_fields.h"

#include "api/http/url.h"
#include "api/profile.h"
#include "api/routes.h"
#include "catalog/state/indexes.h"
#include "map/feature/filter_text.h"
#include "map/feature/json.h"

namespace varde::api {
namespace {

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
