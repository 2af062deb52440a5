#include "api/read/query.h"

#include <boost/algorithm/string/predicate.hpp>
#include <cmath>

#include "api/profile.h"
#include "map/feature/filter.h"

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

Status set_bbox(Query& query, const Box& box, const Frame& frame) {
  const Area area = TRY(Area::of(box, frame));
  query.bbox = area.cover();
  if (!area.is_in_storage()) query.foreign_bbox = FramedBox{box, frame};
  return Done{};
}

// Features have no time, so by Part 1 every instant and interval matches them all.
Status check_datetime(std::string_view text) {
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
    query.filter = *filter;
    if (!filter->empty()) query.filter_frame = FilterFrame{.coordinates = frame};
  }
  if (const auto bbox = call.parameter("bbox")) {
    const Frame frame = dataset.frame_for(TRY(crs_for(call, dataset, call.parameter("bbox-crs"), binary)));
    TRY(set_bbox(query, TRY(parse_bbox(*bbox)), frame));
  }
  if (const auto datetime = call.parameter("datetime")) TRY(check_datetime(*datetime));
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
  return std::optional(TRY(history.time_of(date, *present.token)));
}

}  // namespace varde::api
