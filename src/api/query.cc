#include "api/query.h"

#include <boost/algorithm/string/replace.hpp>
#include <cmath>

#include "api/gdal.h"
#include "api/qgis.h"
#include "feature/filter.h"
#include "feature/filter_value.h"
#include "feature/json.h"

namespace varde::api {
namespace {

Result<Box> parse_bbox(std::string_view text) {
  const auto malformed = [text] {
    return fail(Errc::invalid, "a bbox is four numbers, west,south,east,north, not '{}'", text);
  };
  std::array<double, 6> numbers{};
  size_t count = 0;
  for (std::string_view rest = text; !rest.empty();) {
    const auto number = parse_number<double>(trim(take_until(rest, ',')));
    if (!number || !std::isfinite(*number) || count == numbers.size()) return malformed();
    numbers[count++] = *number;
  }
  if ((count != 4 && count != 6) || text.ends_with(',')) return malformed();
  // Six numbers include heights, which searches do not look at.
  return Box{numbers[0], numbers[1], numbers[count / 2], numbers[count / 2 + 1]};
}

// QGIS doubles every backslash, also one that escapes a wildcard. In CQL2 that is a backslash and then
// anything.
std::string with_qgis_wildcards(std::string_view filter) {
  return boost::replace_all_copy(boost::replace_all_copy(std::string(filter), R"(\\%)", R"(\%)"), R"(\\_)",
                                 R"(\_)");
}

// Of a layer's filter `1 = 1 AND a`, QGIS sends the side that it can compile and forgets the other. When it
// draws or selects, it sends such a side as a bare value, and tests the whole itself.
Status check_whole_from_qgis(const Query& query) {
  constexpr size_t kLongestConstant = 4096;  // Anything longer is parsed only off the loop.
  if (query.filter.size() > kLongestConstant || query.filter.find('(') == std::string::npos) return Done{};
  const Filter filter = TRY(Filter::parse(query.filter, query.filter_frame));
  const Bytes blank = TRY(make_feature({}, "null"));
  if (!filter.properties().empty() || !filter.covers().empty() || !filter.accepts(Feature(blank)))
    return Done{};
  return fail(Errc::invalid, "filter: QGIS sent only {} and would ignore the rest; take that part out",
              json::excerpt(query.filter));
}

// QGIS leaves the % of a text unescaped if two hex digits follow each, so that LIKE '%2020' arrives as
// LIKE ' 20'. A pattern that has no % left is therefore refused, unless it has another use.
Status check_patterns_from_qgis(std::string_view filter) {
  for (std::string_view rest = filter; !rest.empty();) {
    const std::string_view before = take_until(rest, '\'');
    const bool ignores_case = before.ends_with("LIKE CASEI(");
    const bool is_pattern = ignores_case || before.ends_with("LIKE ");
    const std::string_view text = take_until(rest, '\'');
    // The text goes on after a doubled quote.
    if (!is_pattern || text.empty() || rest.starts_with('\'') || text.find('%') != std::string_view::npos)
      continue;
    const auto first = static_cast<uint8_t>(text.front());
    const bool begins_plainly = std::isalnum(first) != 0 || first == '_' || first >= 0x80;
    if (begins_plainly && (ignores_case || text.find('_') != std::string_view::npos)) continue;
    return fail(Errc::invalid,
                "filter: QGIS may have taken a % out of the pattern {}; write '%2020' as '%%2020', or use =",
                json::excerpt(text));
  }
  return Done{};
}

Status set_filter(Query& query, std::string_view text, const Frame& frame, bool from_qgis) {
  query.filter = text;
  query.filter_frame = FilterFrame{.coordinates = frame, .from_qgis = from_qgis};
  if (!from_qgis) return Done{};
  TRY(check_patterns_from_qgis(text));
  return check_whole_from_qgis(query);
}

Status set_bbox(Query& query, const Box& box, const Frame& frame) {
  const Area area = TRY(Area::of(box, frame));
  query.bbox = area.cover();
  if (!area.is_in_storage()) query.foreign_bbox = FramedBox{box, frame};
  return Done{};
}

// Features have no time, so by Part 1 every instant and interval matches them all.
Status check_datetime(const Call& call, std::string_view text) {
  // A QGIS without CQL2 sends this for a test of any field of dates, and does not say which.
  if (is_from_qgis(call))
    return fail(Errc::invalid,
                "QGIS does not say which field a date is for; write it as to_date('2024-01-31')");
  if (is_from_gdal(call))
    return fail(Errc::invalid, "GDAL does not say which field a date is for; test the field with -where");
  if (text.size() >= 10 && text.find_first_not_of("0123456789-+:./TtZz ") == std::string_view::npos) {
    return Done{};
  }
  return fail(Errc::invalid, "datetime must be an RFC 3339 instant or interval, not '{}'", text);
}

// Clients escape the commas between names too, so only a JSON list can have one within a name.
Result<std::vector<std::string>> parse_names(std::string_view text) {
  std::vector<std::string> names;
  if (!text.starts_with(R"([")")) {
    while (!text.empty()) names.emplace_back(take_until(text, ','));
    return names;
  }
  const Error malformed{Errc::invalid, R"(properties that begin with [" must be a JSON list of names)"};
  simdjson::dom::parser parser;
  simdjson::dom::array list;
  if (parser.parse(text.data(), text.size()).get(list) != simdjson::SUCCESS) return malformed;
  for (const simdjson::dom::element name : list) {
    if (!name.is_string()) return malformed;
    names.emplace_back(name.get_string().value());
  }
  return names;
}

}  // namespace

Result<Query> parse_query(const Call& call, const Dataset& dataset) {
  const bool binary = call.wants_binary();
  Query query{.collection = dataset.id};
  if (const auto language = call.parameter("filter-lang"); language && *language != "cql2-text") {
    return fail(Errc::invalid, "filter-lang must be cql2-text, not '{}'", *language);
  }
  if (const auto filter = call.parameter("filter")) {
    const Frame frame = dataset.frame_for(TRY(crs_for(call, dataset, call.parameter("filter-crs"), binary)));
    const std::string text = is_from_qgis(call) ? with_qgis_wildcards(*filter) : std::string(*filter);
    // Its compiler always names the language, unlike most who write a filter into a URL by hand.
    const bool compiled = is_from_qgis(call) && call.parameter("filter-lang");
    if (!text.empty()) TRY(set_filter(query, text, frame, compiled));
  }
  if (const auto bbox = call.parameter("bbox")) {
    const Frame frame = dataset.frame_for(TRY(crs_for(call, dataset, call.parameter("bbox-crs"), binary)));
    TRY(set_bbox(query, TRY(parse_bbox(*bbox)), frame));
  }
  if (const auto datetime = call.parameter("datetime")) TRY(check_datetime(call, *datetime));
  if (const auto properties = call.parameter("properties")) query.fields = TRY(parse_names(*properties));
  return query;
}

Result<std::optional<Timestamp>> timestamp_parameter(const Call& call, std::string_view name) {
  const auto text = call.parameter(name);
  if (!text) return std::nullopt;
  if (const std::optional<Timestamp> at = parse_timestamp(*text)) return at;
  const std::optional<cql::Moment> moment = cql::parse_moment(*text);
  if (!moment) {
    return fail(
        Errc::invalid,
        "{} must be a timestamp that Varde gave out, or a date such as 2026-05-17T12:00:00Z, not '{}'", name,
        *text);
  }
  constexpr int64_t kSkewSeconds = 2;
  const LongHistory& history = call.catalog.view().history;
  Session present;
  call.database.catch_up(present);
  const Timestamp today =
      std::max(call.env.wall_clock(), history.date_of(*present.token));  // This clock may be slow.
  if (moment->seconds > Duration(raw(today)) / 1s + kSkewSeconds)
    return fail(Errc::invalid, "{} is in the future", name);
  const Timestamp date = moment->seconds < 0
                             ? kNever
                             : kNever + std::chrono::seconds(moment->seconds) + Duration(moment->nanoseconds);
  return history.time_of(date);
}

}  // namespace varde::api
