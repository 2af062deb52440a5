#include "cli/settings.h"

#include <fmt/format.h>

#include "cli/option_values.h"
#include "map/feature/json.h"

namespace varde {
namespace {

struct Flag {
  const char *option, *field, *help;
  CLI::Validator (*form)();
  void (*apply)(Settings&, uint64_t);
  bool may_be_zero = false;
};

CLI::Validator as_readers() { return CLI::Range(uint32_t{0}, kMostReaders); }

const std::array<Flag, 11> kFlags{{
    {"--replicas", "replicas", "Copies of each shard [3]",
     []() -> CLI::Validator { return CLI::IsMember({1, 3, 5}); },
     [](Settings& settings, uint64_t value) { settings.replicas = value; }},
    {"--shard-features", "shardFeatures", "Split a shard above this many features [250000]",
     []() -> CLI::Validator { return CLI::Range(int64_t{2}, int64_t{1'000'000'000}); },
     [](Settings& settings, uint64_t value) { settings.shard_features = value; }},
    {"--shard-bytes", "shardBytes", "Split a shard above this size [256MB]", as_bytes,
     [](Settings& settings, uint64_t value) { settings.shard_bytes = value; }},
    {"--copy-bytes", "copyBytes", "Store a larger feature whole in one shard only [64KB]", as_bytes,
     [](Settings& settings, uint64_t value) { settings.copy_bytes = value; }},
    {"--recent-window", "recentSeconds", "How long a timestamp is readable without a pin [5m]", as_seconds,
     [](Settings& settings, uint64_t value) { settings.recent_window = std::chrono::seconds(value); }},
    {"--retry-window", "retrySeconds", "How long an Idempotency-Key is remembered [7d]", as_seconds,
     [](Settings& settings, uint64_t value) { settings.retry_window = std::chrono::seconds(value); }},
    {"--undo-window", "undoSeconds", "How long a landed workspace can be reverted [30d]", as_seconds,
     [](Settings& settings, uint64_t value) { settings.undo_window = std::chrono::seconds(value); }},
    {"--undelete-window", "undeleteSeconds", "How long a deleted collection is kept [1d]", as_seconds,
     [](Settings& settings, uint64_t value) { settings.undelete_window = std::chrono::seconds(value); }},
    {"--repair-after", "repairSeconds", "Rebuild a silent node's replicas after this long [20s]", as_seconds,
     [](Settings& settings, uint64_t value) { settings.repair_after = std::chrono::seconds(value); }},
    {"--fewest-readers", "fewestReaders", "Standing readers that each shard of the map has at least [0]",
     as_readers, [](Settings& settings, uint64_t value) { settings.fewest_readers = value; }, true},
    {"--most-readers", "mostReaders", "And at most, in a large cluster [9]", as_readers,
     [](Settings& settings, uint64_t value) { settings.most_readers = value; }, true},
}};

}  // namespace

void SettingsFlags::add_options(CLI::App& command) {
  for (size_t i = 0; i < kFlags.size(); ++i) {
    command.add_option(kFlags[i].option, values_[i], kFlags[i].help)
        ->transform(kFlags[i].form())
        ->check((kFlags[i].may_be_zero ? CLI::NonNegativeNumber : CLI::PositiveNumber).description(""))
        ->group("Cluster settings");
  }
  // Off by default, since that zone then does most of the work. Turn it on where zones are several
  // milliseconds apart. See journal/far-zones.md.
  command.add_option("--leader-zone", leader_zone_, "The zone whose nodes lead the shards [none]")
      ->group("Cluster settings");
  // Off by default, since a new map must open at once. Turn it on for a cluster that a backup goes into, so
  // that no client takes the empty map for an answer. See journal/backup.md.
  add_optional_flag(command, "--restore", awaits_restore_,
                    "Answer no client until `varde restore` has finished")
      ->group("Cluster settings");
}

Settings SettingsFlags::over_defaults() const {
  Settings settings{.awaits_restore = awaits_restore_.value_or(false),
                    .leader_zone = leader_zone_.value_or("")};
  for (size_t i = 0; i < kFlags.size(); ++i) {
    if (const auto& value = values_[i]) kFlags[i].apply(settings, *value);
  }
  return settings;
}

std::vector<std::string> SettingsFlags::arguments() const {
  std::vector<std::string> arguments;
  for (size_t i = 0; i < kFlags.size(); ++i) {
    if (const auto& value = values_[i]) arguments.push_back(fmt::format("{}={}", kFlags[i].option, *value));
  }
  if (awaits_restore_) arguments.push_back(fmt::format("--restore={}", *awaits_restore_));
  if (leader_zone_) arguments.insert(arguments.end(), {"--leader-zone", *leader_zone_});
  return arguments;
}

Bytes SettingsFlags::json() const {
  std::vector<std::string> members;
  for (size_t i = 0; i < kFlags.size(); ++i) {
    if (const auto& value = values_[i]) members.push_back(fmt::format(R"("{}":{})", kFlags[i].field, *value));
  }
  if (awaits_restore_) members.push_back(fmt::format(R"("awaitsRestore":{})", *awaits_restore_));
  if (leader_zone_) members.push_back(R"("leaderZone":)" + json::quote(*leader_zone_));
  return fmt::format("{{{}}}", fmt::join(members, ","));
}

}  // namespace varde
