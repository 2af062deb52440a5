#include "api/compat/gdal_pages.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <ranges>

#include "api/collection/outage.h"
#include "api/collection/schema.h"
#include "api/compat/page_values.h"
#include "api/profile.h"
#include "coordinator/workspace/keys.h"
#include "map/feature/json.h"
#include "map/feature/patch.h"
#include "map/feature/traits.h"

namespace varde::api {
namespace {

using enum ValueKind;

// Newer releases sample so many. If that is refused, they go on without fields, so their next request, for a
// longer page and perhaps with `crs`, must be refused too.
constexpr size_t kShortSample = 20;
constexpr BytesView kId = R"("id")", kAnyText = R"("text")";
constexpr uint32_t kIntegers = bits_of(int32, int53, int64), kLong = bits_of(int53, int64);
constexpr uint32_t kDoubles = bits_of(int32, int53, real), kTimes = bits_of(date, date_time);
constexpr uint32_t kLists = bits_of(empty_list, boolean_list, int32_list, number_list, text_list, other_list);

// What the page has of one field.
struct Sample {
  uint32_t kinds = 0;
  size_t row = 0;   // The first whose value is not null,
  BytesView value;  // and that value.
};

Sample sample_of(std::span<const Feature> features, BytesView key) {
  Sample sample;
  for (size_t row = features.size(); row-- > 0;) {
    const BytesView value = json::find(features[row].properties(), key);
    if (!value.empty() && value != "null") sample = {sample.kinds | bits_of(kind_of(value)), row, value};
  }
  return sample;
}

// What the sample's value must be for its field to hold all those kinds. GDAL makes text of a field of nulls.
std::optional<Bytes> widened(const Sample& sample, uint32_t kinds) {
  const auto within = [kinds](uint32_t allowed) { return (kinds & ~allowed) == 0; };
  const auto has = [&](uint32_t some) { return (sample.kinds & some) != 0; };
  if (within(sample.kinds)) return Bytes(sample.value.empty() ? "null" : sample.value);
  if ((kinds & kLists) != 0) {
    if (has(kLists & ~bits_of(empty_list)) && within(sample.kinds | bits_of(empty_list)))
      return Bytes(sample.value);
    return std::nullopt;
  }
  if (sample.kinds == 0) return "null";
  if (has(bits_of(text)) || (within(kIntegers) && has(kLong)) || (within(kDoubles) && has(bits_of(real))))
    return Bytes(sample.value);
  if (within(kDoubles)) return Bytes(sample.value) + ".0";
  if (has(kTimes)) return std::nullopt;
  return json::quote(sample.value);
}

Error unreadable(BytesView key) {
  return fail(
      Errc::invalid,
      "GDAL would misread the property {}, since it takes the type of such a name from the first page; "
      "use `varde export`, or rename the property",
      key);
}

Bytes with_member(Feature feature, const json::Member& changed) {
  json::ObjectWriter properties;
  for (const json::Member& member : json::members(feature.properties()))
    properties.add(member.key == changed.key ? changed : member);
  if (json::find(feature.properties(), changed.key).empty()) properties.add(changed);
  return with_properties(feature, properties.finish());
}

bool has_negative_id(BytesView rows) {
  while (!rows.empty()) {
    if (take_row(rows).first.client_id().starts_with('-')) return true;
  }
  return false;
}

Error unreadable_id(Feature feature) {
  return fail(Errc::invalid, "GDAL would lose the id {}, since it takes ids for FIDs; use `varde export`",
              feature.client_id());
}

// A layer keeps the kind of ids that it was first given, whatever the first feature is by now.
Task<Result<bool>> takes_ids_as_text(Call& call, bool first_is_text) {
  if (!call.opening) co_return first_is_text;
  const auto fact = [&](bool text) {
    return fmt::format("{} {} has ids as text: {}", call.opening->token, call.collection, text);
  };
  for (const bool text : {first_is_text, !first_is_text}) {
    if (call.recent_steps->find(fact(text))) co_return text;
  }
  Keys& keys = call.database.keys();
  const bool has_notes = !is_in_an_outage(call);
  bool has_changed = false;
  if (has_notes)
    has_changed = CO_TRY(co_await keys.is_noted(fact(!first_is_text), call.opening->home(), call.deadline()));
  const bool as_text = first_is_text != has_changed;
  call.recent_steps->record(fact(as_text), Done{});
  if (has_notes && !has_changed && may_store_note(call))
    std::ignore = co_await keys.note(fact(as_text), call.opening->home(), call.env.now() + kRefreshPatience);
  co_return as_text;
}

// The collection's first feature decides whether ids are FIDs or text. On a page with a negative id, GDAL
// takes FIDs only from a property `id`, and a sample with one gives the layer a field of that name.
Task<Status> spell_ids(Call& call, const Dataset& dataset, Page& page) {
  Session session = call.session;
  Search search{.workspace = call.workspace,
                .query = {.collection = dataset.id},
                .limit = kShortSample,
                .track = false,
                .ordered = true};
  // All the pages of one read must agree, for as long as its snapshot is kept everywhere.
  if (call.workspace == kLiveMap && call.parameter("cursor")) search.snapshot = page.snapshot;
  Result<Page> found = co_await first_rows(call, session, search);
  if (found.is(Errc::history_gone) && std::exchange(search.snapshot, std::nullopt))
    found = co_await first_rows(call, session, search);
  const Page start = CO_TRY(std::move(found));
  BytesView first = start.count > 0 ? start.rows : page.rows;
  // A feature that is read by itself cannot have a negative FID.
  const bool in_property = call.id.empty() && (has_negative_id(first) || has_negative_id(page.rows));
  const bool first_is_text = has_text_id(take_row(first).first);
  const bool as_text = CO_TRY(co_await takes_ids_as_text(call, first_is_text));
  std::optional<Error> failure;
  co_await rewrite_rows(call.env, page, [&](Feature feature) {
    const BytesView id = feature.client_id();
    if (as_text) return with_id(feature, feature.id(), has_text_id(feature) ? Bytes(id) : json::quote(id));
    const BytesView property = in_property ? json::find(feature.properties(), kId) : "";
    // To GDAL, -1 is no FID.
    if (!parse_number<int64_t>(id) || id == "-1" || (!property.empty() && property != id))
      failure = unreadable_id(feature);
    return in_property ? with_member(feature, {kId, id}) : Bytes(feature.bytes());
  });
  if (failure && first_is_text)
    co_return Error{Errc::conflict,
                    "GDAL would lose ids, since the first has changed its kind; open the layer again"};
  if (failure) co_return *failure;
  co_return Done{};
}

// Whether GeoCouch's form has a use for the name. A field of that name can be typed only in capitals.
bool is_of_form(BytesView key) {
  return key == R"("type")" || key == R"("properties")" || key == R"("_id")" || key == R"("_rev")";
}

Task<Status> check_no_namesake(Call& call, BytesView key) {
  Collection collection;
  const Schema schema = CO_TRY(co_await schema_of(call, collection));
  for (const Schema::Field& field : schema.fields) {
    if (field.key == key || !boost::iequals(field.key, key)) continue;
    co_return fail(
        Errc::invalid,
        "GDAL would take the text in {} for dates, or put it in {}; use `varde export`, or rename one", key,
        field.key);
  }
  co_return Done{};
}

}  // namespace

// It takes a slash for a path, and 3.6 drops an empty name. To a listed `id` it adds a second, which gets the
// values.
bool gdal_must_sample(BytesView key) {
  return key.find('/') != BytesView::npos || key == R"("")" || key == kId;
}

bool has_text_id(Feature feature) {
  return feature.client_id().empty() || feature.client_id().starts_with('"');
}

bool is_sample_for_gdal(const Call& call) {
  return call.parameters.size() == (call.parameter("crs") ? 2U : 1U) && call.parameter("limit");
}

Task<Status> widen_sample_for_gdal(Call& call, CollectionId collection, Page& page) {
  if (page.count == 0) co_return Done{};
  const Result<Traits> surveyed = co_await traits_of(call, collection);
  if (surveyed.is(Errc::too_large)) co_return Done{};  // Then only declared fields are promised.
  const Traits traits = CO_TRY(surveyed);
  std::vector<Feature> features;
  for_each_row(page.rows, [&](Feature feature, Timestamp /*version*/) { features.push_back(feature); });
  const auto short_page = std::span(features).first(std::min(features.size(), kShortSample));

  std::map<size_t, Bytes> changed;
  std::set<Bytes> names;
  for (const auto& [key, field] : traits.fields) {
    if (!gdal_must_sample(key)) continue;
    if (!names.insert(boost::to_lower_copy(key)).second) co_return unreadable(key);
    co_await give_way(call.env);
    const Sample sample = sample_of(features, key);
    const uint32_t kinds = field.kinds & ~bits_of(null);
    const std::optional<Bytes> value = widened(sample, kinds);
    if (!value || !widened(sample_of(short_page, key), kinds)) co_return unreadable(key);
    // An id that is text makes a field of text by itself, and null would hide it.
    if (*value == sample.value || (key == kId && sample.kinds == 0 && has_text_id(features[0]))) continue;
    Bytes& row = changed.try_emplace(sample.row, features[sample.row].bytes()).first->second;
    row = with_member(Feature(row), {key, *value});
  }

  Bytes rows;
  size_t row = 0;
  for_each_row(page.rows, [&](Feature feature, Timestamp version) {
    const auto found = changed.find(row++);
    append_row(rows, found != changed.end() ? Feature(found->second) : feature, version);
  });
  page.rows = std::move(rows);
  co_return Done{};
}

Task<Status> spell_for_gdal(Call& call, const Dataset& dataset, Page& page) {
  if (page.count == 0) co_return Done{};
  if (dataset.client_ids) CO_TRY(co_await spell_ids(call, dataset, page));
  const FieldMarks fields =
      co_await marks_on(call.env, page, [](BytesView value) { return bits_of(kind_of(value)); });
  // No type of number holds these, so the schema has made their fields text.
  const auto would_round = [](uint32_t kinds) {
    return (kinds & bits_of(uint64)) != 0 || (kinds & bits_of(int64, real)) == bits_of(int64, real);
  };
  // It types each page by itself, and would put a list, or whatever shares a page with one, into a field of
  // text as (1:text). A field of lists takes them from JSON text too.
  const auto to_quote = [&](BytesView key, uint32_t kinds) {
    const bool has_others = (kinds & ~kLists & ~bits_of(null)) != 0;
    const bool is_typed_by_schema = call.opening && !gdal_must_sample(key);
    if ((kinds & kLists) != 0 && (has_others || is_typed_by_schema))
      return kinds & ~bits_of(null, text) & ~kTimes;
    return would_round(kinds) ? bits_of(int64, uint64) : 0;
  };
  if (std::ranges::none_of(fields,
                           [&](const auto& field) { return to_quote(field.first, field.second) != 0; }))
    co_return Done{};
  const auto spell = [&](const json::Member& member) {
    const uint32_t quoted = to_quote(member.key, fields.find(member.key)->second);
    return (bits_of(kind_of(member.value)) & quoted) != 0 ? json::quote(member.value) : Bytes(member.value);
  };
  co_await rewrite_rows(call.env, page, [&](Feature feature) { return respelt(feature, spell); });
  co_return Done{};
}

// GDAL knows GeoCouch's form of a feature, whose properties lie one level deeper. What the first feature has
// beside them types the fields, and is never given out as a value. GDAL then copies the page's fields in
// their order, each to the layer's field of that name, or else to one that differs only in case.
Task<Status> keep_text_for_gdal(Call& call, Page& page) {
  constexpr uint32_t kLikeADate = 1, kOtherText = 2;
  const FieldMarks fields = co_await marks_on(call.env, page, [](BytesView value) {
    return looks_like_a_date(value) ? kLikeADate : value.starts_with('"') ? kOtherText : 0;
  });
  if (std::ranges::count(fields | std::views::values, kLikeADate) == 0) co_return Done{};
  Bytes lead = R"("_id":null,"_rev":null,)";
  std::map<Bytes, Bytes, std::less<>> capitals;
  for (const auto& [key, marks] : fields) {
    if (marks == kLikeADate && is_of_form(key)) {
      CO_TRY(co_await check_no_namesake(call, key));
      capitals[key] = boost::to_upper_copy(key);
      lead += fmt::format("{}:{},", capitals[key], kAnyText);
    } else if (marks == kLikeADate) {
      lead += fmt::format("{}:{},", key, kAnyText);
    } else if (!is_of_form(key) && is_of_form(boost::to_lower_copy(key))) {
      lead += key + ":null,";  // It must be copied after the form's own.
    }
  }
  lead += R"("type":"Feature",)";
  co_await rewrite_rows(call.env, page, [&](Feature feature) {
    json::ObjectWriter inner;
    for (json::Members walk(feature.properties()); const std::optional<json::Member> member = walk.next();) {
      const auto renamed = capitals.find(member->key);
      inner.add({renamed == capitals.end() ? member->key : BytesView(renamed->second), member->value});
    }
    // GDAL drops the form's `type` from its fields, but goes on counting it, so another must take its place.
    if (!lead.empty()) inner.add({R"("varde:unused")", "null"});
    return with_properties(feature,
                           fmt::format(R"({{{}"properties":{}}})", std::exchange(lead, ""), inner.finish()));
  });
  co_return Done{};
}

}  // namespace varde::api
