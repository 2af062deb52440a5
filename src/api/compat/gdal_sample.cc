#include "api/compat/gdal_sample.h"

#include "api/collection/field_types.h"
#include "api/collection/outage.h"
#include "api/compat/gdal_pages.h"
#include "api/compat/last_links.h"
#include "api/compat/page_values.h"
#include "api/profile.h"
#include "coordinator/workspace/keys.h"

namespace varde::api {
namespace {

using namespace field_types;

constexpr BytesView kId = R"("id")";

std::string fact_of_id_field(const Call& call, bool has_numbers) {
  return fmt::format("{} {} has numbers in id: {}", call.opening->token, call.collection, has_numbers);
}

Task<Result<bool>> has_numbers_in_id(Call& call, CollectionId collection, Feature first) {
  const BytesView value = json::find(first.properties(), kId);
  if (!has_text_id(first) || value.empty() || value == "null") co_return false;
  Result<Traits> surveyed = co_await traits_of(call, collection);
  if (surveyed.is(Errc::too_large)) co_return false;
  const Traits traits = CO_TRY(std::move(surveyed));
  const auto field = traits.fields.find(Bytes(kId));
  co_return field != traits.fields.end() && (field->second.kinds & kTexts) == 0;
}

Task<Status> record_id_field(Call& call, CollectionId collection, const Page& first) {
  if (first.count == 0) co_return Done{};
  BytesView rows = first.rows;
  const bool has_numbers = CO_TRY(co_await has_numbers_in_id(call, collection, take_row(rows).first));
  call.recent_steps->record(fact_of_id_field(call, has_numbers), Done{});
  co_return Done{};
}

// Whether the page would make dates of the text in a field that no schema can type.
Task<bool> misleads_about_text(Env& env, const Page& page) {
  constexpr uint32_t kTextLikeADate = 1, kOtherText = 2;
  const FieldMarks fields = co_await marks_on(env, page, [](BytesView value) -> uint32_t {
    if (kind_of(value) != text) return 0;
    return looks_like_a_date(value) ? kTextLikeADate : kOtherText;
  });
  co_return std::ranges::any_of(fields, [](const auto& field) {
    return gdal_must_sample(field.first) && field.second == kTextLikeADate;
  });
}

}  // namespace

Task<Status> note_id_field(Call& call, Instant deadline) {
  const std::string fact = fact_of_id_field(call, true);
  if (call.recent_steps->find(fact))
    CO_TRY(co_await call.database.keys().note(fact, call.opening->home(), deadline));
  co_return Done{};
}

Task<Status> work_out_id_field(Call& call, CollectionId collection) {
  for (const bool has_numbers : {false, true}) {
    if (call.recent_steps->find(fact_of_id_field(call, has_numbers))) co_return Done{};
  }
  Session session = call.session;
  Search search{.workspace = call.workspace,
                .query = {.collection = collection},
                .limit = 1,
                .track = false,
                .ordered = true};
  const Page first = CO_TRY(co_await first_rows(call, session, std::move(search)));
  co_return co_await record_id_field(call, collection, first);
}

Task<Status> keep_ids_out_of_numbers(Call& call, Page& page) {
  if (call.recent_steps->find(fact_of_id_field(call, false))) co_return Done{};
  if (!call.recent_steps->find(fact_of_id_field(call, true))) {
    if (is_in_an_outage(call)) co_return Done{};
    const bool has_numbers = CO_TRY(co_await call.database.keys().is_noted(
        fact_of_id_field(call, true), call.opening->home(), call.deadline()));
    call.recent_steps->record(fact_of_id_field(call, has_numbers), Done{});
    if (!has_numbers) co_return Done{};
  }
  const auto same = [](const json::Member& member) { return Bytes(member.value); };
  co_await rewrite_rows(call.env, page,
                        [&](Feature feature) { return respelt(feature, same, {kId, "null"}); });
  co_return Done{};
}

Task<Status> finish_sample_for_gdal(Call& call, CollectionId collection, Page& page) {
  if (page.count == 0) co_return Done{};
  CO_TRY(co_await record_id_field(call, collection, page));
  CO_TRY(co_await keep_ids_out_of_numbers(call, page));
  if (co_await misleads_about_text(call.env, page)) CO_TRY(co_await keep_text_for_gdal(call, page));
  refuse_after_sample(page);
  co_return Done{};
}

}  // namespace varde::api
