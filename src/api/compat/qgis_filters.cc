#include "api/compat/qgis_filters.h"

#include <boost/algorithm/string/replace.hpp>

#include "map/feature/filter.h"
#include "map/feature/json.h"

namespace varde::api {
namespace {

// Before QGIS tests a layer's filter itself, it writes it out and reads it again, and leaves these unquoted.
constexpr std::array kKeywords{"and", "between", "case", "else", "end", "false", "ilike", "in",
                               "is",  "like",    "not",  "null", "or",  "then",  "true",  "when"};

// QGIS quotes no name that is all letters and digits, so a filter on the property 2020 would arrive as one on
// that number.
bool is_misread_without_quotes(std::string_view name) {
  const auto letter_or_digit = [](uint8_t c) { return std::isalnum(c) != 0 || c >= 0x80; };
  return name.find_first_of("0123456789") == 0 && std::ranges::all_of(name, letter_or_digit);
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

}  // namespace

Status mend_filter_from_qgis(const Call& call, Query& query) {
  // Without CQL2 it sends this for a test of any field of dates.
  if (call.parameter("datetime"))
    return fail(Errc::invalid,
                "QGIS does not say which field a date is for; write it as to_date('2024-01-31')");
  if (!query.filter_frame) return Done{};
  query.filter = with_qgis_wildcards(query.filter);
  // Its compiler always names the language, unlike most who write a filter into a URL by hand.
  if (!call.parameter("filter-lang")) return Done{};
  query.filter_frame->from_qgis = true;
  TRY(check_patterns_from_qgis(query.filter));
  return check_whole_from_qgis(query);
}

std::map<std::string, std::string> queryables_for_qgis(std::span<const std::string> properties) {
  std::multimap<std::string, std::string> by_folded_name;
  for (const std::string& name : properties)
    by_folded_name.emplace(cql::fold_case(name, cql::Dialect::qgis), name);
  if (std::ranges::none_of(kKeywords, [&](const char* word) { return by_folded_name.contains(word); }))
    return {};
  std::map<std::string, std::string> spellings;
  for (const auto& [folded, name] : by_folded_name) {
    // It sends the first queryable that matches in any case, as that is spelt.
    if (by_folded_name.count(folded) == 1 && !is_misread_without_quotes(name))
      spellings[name] = cql::name_for_qgis(name);
  }
  return spellings;
}

}  // namespace varde::api
