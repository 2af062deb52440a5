// For experiments only: numbers that can be changed while a node runs, as "name value" lines in $VARDE_KNOBS.
#pragma once

#include <chrono>
#include <cstdlib>
#include <fstream>
#include <map>
#include <string>

namespace varde {

inline double knob(std::string_view name, double otherwise) {
  static const char* const path = std::getenv("VARDE_KNOBS");
  if (path == nullptr) return otherwise;
  thread_local std::map<std::string, double, std::less<>> values;
  thread_local std::time_t read_at = 0;
  if (const std::time_t now = std::time(nullptr); now != read_at) {
    read_at = now;
    values.clear();
    std::ifstream file(path);
    std::string key;
    for (double value = 0; file >> key >> value;) values[key] = value;
  }
  const auto found = values.find(name);
  return found == values.end() ? otherwise : found->second;
}

inline std::chrono::nanoseconds knob_ms(std::string_view name, std::chrono::nanoseconds otherwise) {
  const double given = knob(name, -1);
  return given < 0 ? otherwise : std::chrono::nanoseconds(static_cast<int64_t>(given * 1e6));
}

}  // namespace varde
