#include "replication/group/scrub.h"

namespace varde::replica {
namespace {

constexpr Duration kShortestPause = 5s;

// A lone replica is left alone: with nothing to repair it from, finding damage would only take it down.
const std::vector<FileHandle>* files_to_scrub(const Replica* replica) {
  if (replica == nullptr || !replica->base().checkpoint || replica->members().voters.size() < 2)
    return nullptr;
  return &replica->base().checkpoint->files;
}

}  // namespace

Task<> scrub(Hub& hub) {
  // A random start, or frequent restarts would always check the same shards.
  GroupId group = hub.env.random().next() >> 11;
  size_t position = 0;
  for (Duration pause = kShortestPause;;) {
    co_await sleep(hub.env, std::exchange(pause, kShortestPause));
    const std::vector<FileHandle>* files = files_to_scrub(hub.find(group));
    if (files == nullptr || position >= files->size()) {
      const auto next = hub.replicas().upper_bound(group);
      if (!hub.replicas().empty())
        group = (next == hub.replicas().end() ? hub.replicas().begin() : next)->first;
      position = 0;
      continue;
    }
    const FileHandle file = (*files)[position++];
    pause += 1s * static_cast<int64_t>(file->file->size() / hub.options.scrub_bytes_per_second);
    const Status intact = co_await hub.verify(file);
    files = files_to_scrub(hub.find(group));
    if (!intact && files != nullptr && std::ranges::count(*files, file) > 0) {
      hub.find(group)->report_damage(intact.error().detail);
    }
  }
}

}  // namespace varde::replica
