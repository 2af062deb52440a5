#include "cli/difference.h"

#include <fmt/format.h>

#include <array>
#include <map>

#include "map/feature/json.h"

namespace varde {

std::string describe_difference(simdjson::dom::element before, simdjson::dom::element after) {
  if (before.is_null() || after.is_null())
    return simdjson::minify((before.is_null() ? after : before)["properties"]);
  std::map<std::string_view, std::array<std::optional<std::string>, 2>> values;
  for (const size_t side : {0, 1}) {
    const simdjson::dom::element properties = (side == 0 ? before : after)["properties"];
    if (properties.is_null()) continue;
    for (const auto [key, value] : simdjson::dom::object(properties))
      values[key][side] = simdjson::minify(value);
  }
  std::vector<std::string> parts;
  if (simdjson::minify(before["geometry"]) != simdjson::minify(after["geometry"]))
    parts.emplace_back("geometry");
  for (const auto& [key, sides] : values) {
    const std::string was = sides[0].value_or("null"), now = sides[1].value_or("null");
    if (was != now) parts.push_back(fmt::format("{} {} -> {}", json::quote(key), was, now));
  }
  return parts.empty() ? "only in how it is written" : fmt::to_string(fmt::join(parts, ", "));
}

std::string describe_ties(simdjson::dom::element change) {
  std::string text;
  if (simdjson::dom::element source; change["splitFrom"].get(source) == simdjson::SUCCESS)
    text = ", split from " + simdjson::minify(source);
  for (const auto& [member, words] : {std::pair{"joinedFrom", "joined from"}, {"passedTo", "passed on to"}}) {
    if (!change[member].is_array()) continue;
    std::vector<std::string> ids;
    for (const simdjson::dom::element id : change[member]) ids.push_back(simdjson::minify(id));
    text += fmt::format(", {} {}", words, fmt::join(ids, " and "));
  }
  return text;
}

}  // namespace varde
