#include "api/compat/qgis_values.h"

#include "api/compat/choice.h"
#include "api/compat/page_values.h"
#include "map/feature/geojson.h"

namespace varde::api {
namespace {

using enum ValueKind;

// Beside the kinds of a field on one page. GDAL reads pages for QGIS.
constexpr uint32_t kLikeADate = uint32_t{1} << 31;

Bytes as_text(BytesView value) { return value.starts_with('"') ? Bytes(value) : json::quote(value); }

uint32_t marks_of(BytesView value) {
  return bits_of(kind_of(value)) | (looks_like_a_date(value) ? kLikeADate : 0);
}

bool is_plain(uint32_t kinds) {
  return std::ranges::any_of(std::array{bits_of(int32, int53, int64), bits_of(int32, real)},
                             [kinds](uint32_t plain) { return (kinds & ~plain & ~bits_of(null)) == 0; });
}

std::optional<double> number_in(BytesView value) {
  return parse_number<double>(value.starts_with('"') ? value.substr(1, value.size() - 2) : value);
}

}  // namespace

// When it fetches features to show, it forbids caches.
bool is_sample_for_qgis(const Call& call) {
  return call.parameter("limit") == "10" && call.parameters.size() == (call.parameter("crs") ? 2U : 1U) &&
         !call.header("cache-control") && !call.header("pragma");
}

Task<> spell_for_qgis(const Call& call, Page& page) {
  const bool sample = is_sample_for_qgis(call);
  const FieldMarks fields =
      co_await marks_on(call.env, page, [](BytesView value) { return marks_of(value); });
  const auto spell = [&](const json::Member& member) -> Bytes {
    const uint32_t marks = fields.find(member.key)->second;
    if (member.value == "null" || is_plain(marks)) return Bytes(member.value);
    // No list is taken for a date, and QGIS makes a list of one text into that text.
    return (marks & kLikeADate) != 0 && !sample ? '[' + as_text(member.value) + ']' : as_text(member.value);
  };
  // Or GDAL would put the feature's own id into a field of that name. Older releases show it there.
  constexpr uint32_t kFirstWithSchemas = 34400;
  const uint32_t release = release_of_qgis(call);
  const bool needs_id = !sample && (release == 0 || release >= kFirstWithSchemas);
  co_await rewrite_rows(call.env, page, [&](Feature feature) {
    const Bytes shown = respelt(feature, spell, needs_id ? json::Member{R"("id")", "null"} : json::Member{});
    const BytesView id = feature.client_id();
    return !id.empty() && kind_of(id) == uint64 ? with_id(Feature(shown), feature.id(), json::quote(id))
                                                : shown;
  });
}

Bytes without_properties(Feature feature) { return with_properties(feature, "{}"); }

bool stands_for(BytesView sent, BytesView stored) {
  if (sent == "null" || stored.empty() || stored == "null") return sent == (stored.empty() ? "null" : stored);
  if (sent == stored || (sent.starts_with('"') && sent == as_text(stored))) return true;
  // In a field of text, it may spell 1000000 as 1e+06.
  const bool has_fraction =
      kind_of(sent) == real || kind_of(stored) == real || sent.find("e+") != BytesView::npos;
  return has_fraction && !stored.starts_with('"') && number_in(stored) &&
         number_in(sent) == number_in(stored);
}

std::optional<Bytes> value_spelt_by(BytesView string) {
  if (!string.starts_with('"')) return std::nullopt;
  const std::string spelling = json::unquote(string);
  const auto is_json = [&](simdjson::dom::parser& parser) { return bool(parse_json(parser, spelling)); };
  if (!with_json_parser(spelling.size(), is_json)) return std::nullopt;
  const Result<Bytes> holder = make_feature({}, R"({"":)" + spelling + '}');
  const BytesView value = holder ? json::find(Feature(*holder).properties(), R"("")") : "null";
  if (value == "null" || value.starts_with('"')) return std::nullopt;
  return Bytes(value);
}

}  // namespace varde::api
