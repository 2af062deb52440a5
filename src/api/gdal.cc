#include "api/gdal.h"

#include <boost/algorithm/string/case_conv.hpp>

#include "feature/json.h"
#include "feature/patch.h"
#include "feature/traits.h"

namespace varde::api {
namespace {

using enum ValueKind;

// Newer releases sample so many. If that is refused, they go on without fields, so their next request, for a
// longer page and perhaps with `crs`, must be refused too.
constexpr size_t kShortSample = 20;
constexpr BytesView kId = R"("id")";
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

}  // namespace

// Before 3.7 it does not name itself.
bool is_from_gdal(const Call& call) {
  if (const auto agent = call.header("user-agent"); agent && !agent->empty())
    return agent->starts_with("GDAL/");
  const std::string_view accept = call.header("accept").value_or("");
  return accept == "application/geo+json, application/json" || accept == kSchemaJson;
}

// It takes a slash for a path, and 3.6 drops an empty name. To a listed `id` it adds a second, which gets the
// values.
bool gdal_must_sample(BytesView key) {
  return key.find('/') != BytesView::npos || key == R"("")" || key == kId;
}

bool is_sample_for_gdal(const Call& call) {
  return call.parameters.size() == (call.parameter("crs") ? 2U : 1U) && call.parameter("limit") &&
         !call.wants_binary() && is_from_gdal(call);
}

Task<Status> widen_sample_for_gdal(Call& call, CollectionId collection, Page& page) {
  if (page.count == 0) co_return Done{};
  const Result<Traits> surveyed = co_await call.database.survey(call.session, call.workspace, collection);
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
    const bool has_text_id = features[0].client_id().empty() || features[0].client_id().starts_with('"');
    if (*value == sample.value || (key == kId && sample.kinds == 0 && has_text_id)) continue;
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

}  // namespace varde::api
