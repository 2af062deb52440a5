#include "api/compat/given_types.h"

#include "api/collection/outage.h"
#include "api/compat/last_links.h"
#include "api/compat/page_values.h"
#include "coordinator/workspace/keys.h"
#include "map/feature/traits.h"

namespace varde::api {
namespace {

bool has_record(const Call& call) { return call.opening && !is_in_an_outage(call); }

std::string name_of_record(const Call& call) {
  return fmt::format("{} {} has these types", call.opening->token, call.collection);
}

// A rebase brings older versions into a workspace.
bool may_have_news(const Call& call, const Page& page) {
  bool found = false;
  for_each_row(page.rows, [&](Feature /*feature*/, Timestamp version) {
    found |= version > (call.workspace == kLiveMap ? call.opening->at : call.opening->base);
  });
  return found;
}

// What the host keeps for an opening in an outage has another meaning.
void keep_at_host(Call& call, CollectionId collection, const GivenTypes& types) {
  if (call.opening->is_for(Purpose::reading_in_an_outage)) return;
  if (!call.recent_steps->given_to(*call.opening)) call.recent_steps->begin_giving(*call.opening);
  Traits& kept = (*call.recent_steps->given_to(*call.opening))[collection];
  for (const auto& [key, holds] : types) kept.fields.try_emplace(key, Traits::Field{.kinds = holds});
}

Task<Result<GivenTypes>> recorded_types(Call& call, CollectionId collection, Instant deadline) {
  GivenTypes types;
  if (const auto kept = call.recent_steps->given_to(*call.opening);
      kept && kept->contains(collection) && !call.opening->is_for(Purpose::reading_in_an_outage)) {
    for (const auto& [key, field] : kept->at(collection).fields) types[key] = field.kinds;
    co_return types;
  }
  const std::optional<Bytes> record =
      CO_TRY(co_await call.database.keys().kept_shape(name_of_record(call), call.opening->home(), deadline));
  if (!record) co_return types;
  for (const auto& [key, number] : json::members(Feature(*record).properties()))
    types[Bytes(key)] = parse_number<uint32_t>(number).value_or(0);
  co_return types;
}

// The key of a field that cannot hold one of the page's values.
Task<Result<std::optional<Bytes>>> find_misfit(Call& call, CollectionId collection, const Page& page,
                                               Instant deadline) {
  if (!has_record(call) || !may_have_news(call, page)) co_return std::optional<Bytes>();
  const GivenTypes types = CO_TRY(co_await recorded_types(call, collection, deadline));
  if (types.empty()) co_return std::optional<Bytes>();
  const FieldMarks shown =
      co_await marks_on(call.env, page, [](BytesView value) { return bits_of(kind_of(value)); });
  for (const auto& [key, holds] : types) {
    const auto field = shown.find(key);
    if (field != shown.end() && (field->second & ~holds & ~bits_of(ValueKind::null)) != 0)
      co_return std::optional(key);
  }
  co_return std::optional<Bytes>();
}

}  // namespace

// As the properties of a feature, since that is what can be kept.
Task<> record_given_types(Call& call, CollectionId collection, GivenTypes types) {
  std::erase_if(types, [](const auto& field) { return field.second == UINT32_MAX; });
  if (types.empty() || !has_record(call)) co_return;
  json::ObjectWriter properties;
  for (const auto& [key, holds] : types) properties.add({key, std::to_string(holds)});
  const Result<Bytes> record = make_feature({}, properties.finish());
  if (record && may_store_note(call, record->size())) {
    const Status kept = co_await call.database.keys().keep_shape(name_of_record(call), call.opening->home(),
                                                                 *record, call.env.now() + kRefreshPatience);
    if (kept || kept.is(Errc::exists)) co_return;
  }
  keep_at_host(call, collection, types);
}

Task<Status> check_given_types(Call& call, CollectionId collection, const Page& page) {
  const std::optional<Bytes> key = CO_TRY(co_await find_misfit(call, collection, page, call.deadline()));
  if (!key) co_return Done{};
  co_return fail(Errc::conflict,
                 "the field {} has got a value of another type since this layer was opened; open it again",
                 json::excerpt(json::unquote(*key)));
}

// A record that is out of reach must not cost the layer its pages.
Task<Status> check_given_types_at_the_end(Call& call, CollectionId collection, Page& page) {
  if (!ends_in_a_refusal(call)) {
    const Result<std::optional<Bytes>> key =
        co_await find_misfit(call, collection, page, call.env.now() + kRefreshPatience);
    if (!key || !*key) co_return Done{};
  }
  co_return refuse_after_last_page(page);
}

}  // namespace varde::api
