#include "cli/option_values.h"

#include <fmt/format.h>

namespace varde {
namespace {

// Each of these may rewrite its text, and returns a complaint or nothing.

std::string trim(std::string& text) {
  CLI::detail::trim(text);
  return {};
}

// An unset variable must not choose the live map, or all of it.
std::string require_value(const std::string& text) {
  return text.empty() ? "expected a value, but it is empty" : "";
}

// A unit may follow.
std::string read_decimal(std::string& text) {
  trim(text);
  const size_t first = text.starts_with('-') || text.starts_with('+') ? 1 : 0;
  const auto is_digit = [&](size_t at) { return at < text.size() && text[at] >= '0' && text[at] <= '9'; };
  if (!is_digit(first)) return fmt::format("expected a number, not '{}'", text);
  while (text[first] == '0' && is_digit(first + 1)) text.erase(first, 1);
  return {};
}

std::string read_unsigned(std::string& text) {
  trim(text);
  return text.starts_with('-') ? "it cannot be negative" : read_decimal(text);
}

// CLI11 goes by way of long double. Seventeen digits lie so near to their double that this does no harm.
std::string read_fraction(std::string& text) {
  trim(text);
  char* end = nullptr;
  const double nearest = std::strtod(text.c_str(), &end);
  if (*end == '\0' && nearest != static_cast<double>(std::strtold(text.c_str(), nullptr)))
    text = fmt::format("{:.17g}", nearest);
  return require_value(text);
}

}  // namespace

void read_values_strictly(CLI::App& app) {
  for (CLI::App* command : app.get_subcommands({})) read_values_strictly(*command);
  for (CLI::Option* option : app.get_options()) {
    if (option->get_items_expected_max() == 0) continue;  // A flag.
    // Before the option's own checks, which read numbers as CLI11 does.
    const auto prepend = [&](auto read) { option->transform(CLI::Validator(read, "")); };
    const std::string described = option->get_type_name();
    const std::string type = described.substr(0, described.find(':'));
    if (type == "UINT") {
      prepend(read_unsigned);
    } else if (type == "INT") {
      prepend(read_decimal);
    } else if (type == "FLOAT") {
      prepend(read_fraction);
    } else if (!option->check_lname("not-crossed-by")) {  // It takes '' for none.
      option->check(require_value);
    }
    if (option->get_delimiter() != '\0') prepend(trim);
  }
}

}  // namespace varde
