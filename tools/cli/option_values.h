#pragma once

#include <CLI/CLI.hpp>
#include <optional>

namespace varde {

// Makes every option of `app` and its commands read its value as the user meant it, or refuse it. Call it
// once all are added. By itself CLI11 takes 010 for eight, -1 for the largest number, an empty value for zero
// or for none, and a space after a comma for part of a name, and it rounds fractions twice.
void read_values_strictly(CLI::App& app);

// A flag that leaves `value` empty unless it is given. CLI11's own would make it false.
inline CLI::Option* add_optional_flag(CLI::App& app, const std::string& names, std::optional<bool>& value,
                                      const std::string& help) {
  return app.add_flag_function(names, [&value](int64_t count) { value = count > 0; }, help);
}

}  // namespace varde
