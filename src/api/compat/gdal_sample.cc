#include "api/compat/gdal_sample.h"

#include "api/collection/field_types.h"
#include "api/collection/outage.h"
#include "api/compat/gdal_pages.h"
#include "api/compat/last_links.h"
#include "api/compat/page_values.h"
#include "coordinator/workspace/keys.h"

namespace varde::api {
namespace {

using namespace field_types;

constexpr BytesView kId = R"("id")", kAnyText = R"("text")", kNoId = "null";

// A value that leads GDAL to a type which holds those kinds. Lists come as text.
BytesView example_of(uint32_t kinds) {
  constexpr std::array<std::pair<uint32_t, BytesView>, 7> kExamples{{
      {0, "null"},
      {bits_of(boolean), "true"},
      {bits_of(int32), "1"},
      {kIntegers, "1099511627776"},
      {kDoubles, "0.5"},
      {bits_of(date), R"("2000-01-01")"},
      {bits_of(date_time), R"("2000-01-01T00:00:00Z")"},
  }};
  for (const auto& [holds, example] : kExamples) {
    if (within(kinds, holds)) return example;
  }
  return kAnyText;
}

Geometry with_heights(GeometryType type) {
  if (has_parts(type)) return {type, {}, {with_heights(part_type(type))}};
  const Path ring{{0, 0, 1}, {1, 0, 1}, {0, 1, 1}, {0, 0, 1}};
  return {type, {type == GeometryType::point ? Path{ring.front()} : ring}, {}};
}

// It gives the layer heights if any feature has them, and leaves its type as it is.
Geometry example_shape(const Traits& traits, BytesView rows) {
  const auto shapes = traits.fields.find(Bytes(Traits::kGeometry));
  if (shapes == traits.fields.end() || (shapes->second.kinds & bits_of(Traits::kHeights)) == 0) return {};
  while (!rows.empty()) {
    const Feature feature = take_row(rows).first;
    if (!feature.has_geometry()) continue;
    GeometryType type{};
    for_each_trait(feature, [&](BytesView key, uint8_t kind, uint32_t /*place*/) {
      if (key == Traits::kGeometry && kind != Traits::kHeights) type = static_cast<GeometryType>(kind);
    });
    return with_heights(type);
  }
  return {};
}

// The schema types most fields. These values type them alike, for a GDAL whose schema was lost on its way.
BytesView value_in_sample(const Traits& traits, const json::Member& member) {
  if (gdal_must_sample(member.key))
    return kind_of(member.value) == text && looks_like_a_date(member.value) ? kAnyText : member.value;
  const auto field = traits.fields.find(Bytes(member.key));
  return field == traits.fields.end() ? member.value : example_of(field->second.kinds);
}

Bytes with_every_field(const Traits& traits, BytesView properties) {
  json::ObjectWriter values;
  std::set<BytesView> present{Traits::kGeometry};
  for (const json::Member& member : json::members(properties)) {
    values.add(member);
    present.insert(member.key);
  }
  charge(Duration(300ns) * traits.fields.size() + per_kilobyte(2us, properties.size()));
  for (const auto& [key, field] : traits.fields) {
    if (!present.contains(key) && !gdal_must_sample(key)) values.add({key, example_of(field.kinds)});
  }
  return values.finish();
}

// If the first id is text, GDAL answers any filter that has `id = 'a'` by fetching one id, unescaped. A value
// gives the layer the same field.
Bytes with_id_as_a_value(Feature first) {
  json::ObjectWriter values;
  const BytesView own = json::find(first.properties(), kId);
  values.add({kId, own.empty() || own == "null" ? kAnyText : own});
  for (const json::Member& member : json::members(first.properties())) {
    if (member.key != kId) values.add(member);
  }
  return with_id(Feature(with_properties(first, values.finish())), first.id(), kNoId);
}

std::string fact_of_id_field(const Call& call, bool has_numbers) {
  return fmt::format("{} {} has numbers in id: {}", call.opening->token, call.collection, has_numbers);
}

Task<> record_id_field(Call& call, const Traits& traits, Feature first) {
  const auto field = traits.fields.find(Bytes(kId));
  const BytesView value = json::find(first.properties(), kId);
  const bool has_numbers = has_text_id(first) && field != traits.fields.end() &&
                           (field->second.kinds & kTexts) == 0 && !value.empty() && value != "null";
  call.recent_steps->record(fact_of_id_field(call, has_numbers), Done{});
  if (!has_numbers || is_in_an_outage(call) || !may_store_note(call)) co_return;
  std::ignore = co_await call.database.keys().note(fact_of_id_field(call, true), call.opening->home(),
                                                   call.env.now() + kRefreshPatience);
}

}  // namespace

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

Task<Status> make_sample_for_gdal(Call& call, CollectionId collection, Page& page) {
  if (page.count == 0) co_return Done{};
  Result<Traits> surveyed = co_await traits_of(call, collection);
  const Traits traits = surveyed.is(Errc::too_large) ? Traits() : CO_TRY(std::move(surveyed));

  const auto spell = [&](const json::Member& member) { return Bytes(value_in_sample(traits, member)); };
  co_await rewrite_rows(call.env, page, [&](Feature feature) { return respelt(feature, spell); });

  BytesView rest = page.rows;
  const auto [first, version] = take_row(rest);
  const bool as_text = has_text_id(first);
  co_await record_id_field(call, traits, first);
  const Bytes shape = CO_TRY(make_feature(example_shape(traits, page.rows), "null"));
  const Bytes example = with_properties(Feature(shape), with_every_field(traits, first.properties()));
  Bytes rows;
  append_row(rows, Feature(as_text ? with_id_as_a_value(first) : Bytes(first.bytes())), version);
  rows += rest;
  append_row(rows, Feature(with_id(Feature(example), first.id(), as_text ? kAnyText : kNoId)), version);
  page.rows = std::move(rows);
  ++page.count;
  refuse_after_sample(page);
  co_return Done{};
}

}  // namespace varde::api
