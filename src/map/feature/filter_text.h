// Writing CQL2 text.
#pragma once

#include <boost/algorithm/string/replace.hpp>
#include <string>

namespace varde::cql {

inline std::string quoted_name(std::string_view name) {
  return '"' + boost::replace_all_copy(std::string(name), "\"", "\"\"") + '"';
}

inline std::string quoted_text(std::string_view text) {
  return "'" + boost::replace_all_copy(boost::replace_all_copy(std::string(text), "\\", "\\\\"), "'", "''") +
         "'";
}

}  // namespace varde::cql
