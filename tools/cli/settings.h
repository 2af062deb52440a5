#pragma once

#include "catalog/state/settings.h"
#include "cli/commands.h"

namespace varde {

// The cluster's settings, as far as a command line gives them.
class SettingsFlags {
 public:
  void add_options(CLI::App& command);

  [[nodiscard]] bool empty() const { return arguments().empty(); }
  [[nodiscard]] Settings over_defaults() const;
  [[nodiscard]] std::vector<std::string> arguments() const;
  [[nodiscard]] Bytes json() const;  // For PATCH /cluster/settings.

 private:
  std::array<std::optional<uint64_t>, 11> values_;
  std::optional<bool> awaits_restore_;
  std::optional<std::string> leader_zone_;
};

}  // namespace varde
