// The text of URLs.
#pragma once

#include <optional>
#include <vector>

#include "base/numbers.h"
#include "base/result.h"

namespace varde::api {

// For a path segment or a query value.
std::string percent_encode(std::string_view text);
// Fails unless the result is UTF-8. In a query, '+' is a space, unless the same text writes one as %20:
// QGIS does that, and leaves the plus signs of a filter as they are.
Result<std::string> percent_decode(std::string_view text, bool in_query);

// Removes the text up to the first separator, and the separator, from `rest`.
inline std::string_view take_until(std::string_view& rest, char separator) {
  const std::string_view taken = rest.substr(0, rest.find(separator));
  rest.remove_prefix(std::min(taken.size() + 1, rest.size()));
  return taken;
}

inline std::string_view trim(std::string_view text) {
  while (text.starts_with(' ')) text.remove_prefix(1);
  while (text.ends_with(' ')) text.remove_suffix(1);
  return text;
}

}  // namespace varde::api
