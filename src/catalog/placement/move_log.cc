#include "catalog/placement/move_log.h"

#include <spdlog/spdlog.h>

namespace varde::catalog {
namespace {

constexpr size_t kMostLinesForAReason = 10;

std::string name_of(GroupId group) {
  return group == kCatalogGroup ? "the catalogue" : fmt::format("shard {}", group);
}

std::string describe(const std::vector<HostId>& replicas, HostId leader) {
  std::vector<std::string> nodes;
  nodes.reserve(replicas.size());
  for (const HostId host : replicas) {
    nodes.push_back(fmt::format("{}{}{}", node_of(host),
                                lane_of(host) == 0 ? "" : fmt::format(".{}", lane_of(host)),
                                host == leader ? "*" : ""));
  }
  return fmt::format("{}", fmt::join(nodes, " "));
}

}  // namespace

MoveLog::~MoveLog() {
  for (const auto& [kind, count] : counts_) {
    if (count > kMostLinesForAReason)
      spdlog::info("{} {} more shards: {}", kind.first, count - kMostLinesForAReason, kind.second);
  }
}

bool MoveLog::has_room(std::string_view event, std::string_view reason) {
  return ++counts_[{event, reason}] <= kMostLinesForAReason;
}

void MoveLog::begun(const placement::Group& group, const Move& move, std::string_view reason) {
  if (!has_room("moving", reason)) return;
  spdlog::info("moving {} ({:.1f} MB, {:.0f}% of a core) from nodes {} to {}: {}", name_of(group.id),
               static_cast<double>(group.bytes) / 1e6, 100 * group.load,
               describe(group.replicas, group.leader), describe(move.replicas, move.leader), reason);
}

void MoveLog::given_up(const placement::Group& group, std::string_view reason) {
  if (has_room("no longer moving", reason))
    spdlog::info("no longer moving {}: {}", name_of(group.id), reason);
}

}  // namespace varde::catalog
