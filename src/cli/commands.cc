#include "cli/commands.h"

namespace varde {

void exit_with(const Error& error) {
  std::ignore = std::fflush(stdout);
  fmt::print(stderr, "varde: {}\n", error.detail);
  std::_Exit(EXIT_FAILURE);
}

CLI::Validator as_bytes() { return CLI::AsSizeValue(false).description("[KB|MB|GB]"); }

CLI::Validator as_seconds() {
  const std::map<std::string, uint32_t> units{{"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86400}};
  return CLI::AsNumberWithUnit(units).description("[s|m|h|d]");
}

}  // namespace varde
