#include "cli/commands.h"

#include <spdlog/spdlog.h>

namespace varde {

void exit_with(const Error& error) {
  spdlog::default_logger()->flush();
  std::ignore = std::fflush(stdout);
  fmt::print(stderr, "varde: {}\n", error.detail);
  std::_Exit(EXIT_FAILURE);
}

CLI::Validator as_bytes() { return CLI::AsSizeValue(false).description("[KB|MB|GB]"); }

CLI::Validator as_seconds() {
  const std::map<std::string, uint32_t> units{{"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86400}};
  const auto to_seconds = [convert = CLI::AsNumberWithUnit(units)](std::string& text) -> std::string {
    // CLI11 would take "6M", which means months to many, for minutes, and a unit alone for one of it.
    if (text.find_first_of("0123456789") == std::string::npos || text.find('M') != std::string::npos)
      return "expected a number and one of the units s, m (minutes), h and d";
    return convert(text);
  };
  return {to_seconds, "[s|m|h|d]"};
}

}  // namespace varde
