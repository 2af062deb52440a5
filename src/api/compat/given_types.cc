#include "api/compat/given_types.h"

#include "api/collection/outage.h"
#include "api/compat/page_values.h"
#include "coordinator/workspace/keys.h"
#include "map/feature/traits.h"

namespace varde::api {
namespace {

constexpr Format kGivenTypesFormat = 5;

bool has_record(const Call& call) {
  return call.opening && !is_in_an_outage(call) && call.catalog.format() >= kGivenTypesFormat;
}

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

}  // namespace

// As the properties of a feature, since that is what can be kept.
Task<> record_given_types(Call& call, GivenTypes types) {
  std::erase_if(types, [](const auto& field) { return field.second == UINT32_MAX; });
  if (types.empty() || !has_record(call)) co_return;
  json::ObjectWriter properties;
  for (const auto& [key, holds] : types) properties.add({key, std::to_string(holds)});
  const Result<Bytes> record = make_feature({}, properties.finish());
  if (!record || !may_store_note(call, record->size())) co_return;
  std::ignore = co_await call.database.keys().keep_shape(name_of_record(call), call.opening->home(), *record,
                                                         call.env.now() + kRefreshPatience);
}

Task<Status> check_given_types(Call& call, const Page& page) {
  if (!has_record(call) || !may_have_news(call, page)) co_return Done{};
  const std::optional<Bytes> record = CO_TRY(
      co_await call.database.keys().kept_shape(name_of_record(call), call.opening->home(), call.deadline()));
  if (!record) co_return Done{};
  const FieldMarks shown =
      co_await marks_on(call.env, page, [](BytesView value) { return bits_of(kind_of(value)); });
  for (const auto& [key, number] : json::members(Feature(*record).properties())) {
    const uint32_t holds = parse_number<uint32_t>(number).value_or(0) | bits_of(ValueKind::null);
    if (const auto field = shown.find(key); field == shown.end() || (field->second & ~holds) == 0) continue;
    co_return fail(Errc::conflict,
                   "the field {} has got a value of another type since this layer was opened; open it again",
                   json::excerpt(json::unquote(key)));
  }
  co_return Done{};
}

}  // namespace varde::api
