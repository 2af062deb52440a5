#include "api/compat/gdal_filters.h"

#include <re2/re2.h>

#include "map/feature/json.h"

namespace varde::api {

// Nothing more is taken: under a NOT, GDAL may have left out one side of an AND.
Status translate_filter_from_gdal(Call& call) {
  if (call.parameter("filter-lang") != kLanguageForGdal) return Done{};
  static const RE2 comparison(R"re(\["(==|!=|<=?|>=?)",(-?\d+),(-?\d+)\])re");
  const std::string sent(call.parameter("filter").value_or(""));
  std::string sign, left, right;
  if (!RE2::FullMatch(sent, comparison, &sign, &left, &right)) {
    return fail(Errc::invalid, "GDAL sent {} of its filter; take out the parts that test no field",
                json::excerpt(sent));
  }
  if (sign == "==") sign = "=";
  if (sign == "!=") sign = "<>";
  for (auto& [name, value] : call.parameters) {
    if (name == "filter") value = fmt::format("{} {} {}", left, sign, right);
    if (name == "filter-lang") value = "cql2-text";
  }
  return Done{};
}

}  // namespace varde::api
