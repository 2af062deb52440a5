#include "replication/group/reload.h"

#include <spdlog/spdlog.h>

#include "replication/group/hub.h"
#include "replication/log/log_reader.h"

namespace varde::replica {
namespace {

constexpr Duration kShortestPause = 1s, kLongestPause = 1min;
constexpr int kPausePerWork = 3;  // A block that stays bad must not keep the disk busy.

using Bases = std::map<GroupId, raft::EntryId>;

Task<Bases> with_intact_files(Hub& hub) {
  std::map<GroupId, Replica::Base> damaged;
  for (const auto& [id, replica] : hub.replicas()) {
    if (replica->may_reload()) damaged[id] = replica->base();
  }
  Bases intact;
  std::map<uint64_t, bool> verdicts;  // Shards share files after a split.
  for (const auto& [id, base] : damaged) {
    bool whole = true;
    for (size_t i = 0; whole && base.checkpoint && i < base.checkpoint->files.size(); ++i) {
      const FileHandle& file = base.checkpoint->files[i];
      if (!verdicts.contains(file->id)) verdicts.emplace(file->id, bool(co_await hub.verify(file)));
      whole = verdicts.at(file->id);
    }
    if (whole) intact[id] = base.at;
  }
  co_return intact;
}

Result<Recovery> read_logs(Disk& disk, const std::vector<SegmentName>& segments, const Bases& groups) {
  Recovery recovery;
  LogReader reader;
  for (const SegmentName& name : segments) {
    TRY(reader.read(disk, name, [&](Record record) {
      const auto* entries = std::get_if<EntriesRecord>(&record);
      const auto* base = std::get_if<BaseRecord>(&record);
      if ((entries && groups.contains(entries->group)) || (base && groups.contains(base->group)))
        recovery.add(std::move(record));
    }));
  }
  return recovery;
}

// Empty if the log cannot be read.
Task<Recovery> read_back(Hub& hub, Bases groups) {
  if (groups.empty()) co_return Recovery();
  const Future<Done> durable(hub.env);
  hub.wal.when_durable([durable] { durable.set(Done{}); });
  co_await durable;
  BatchNumber oldest = UINT64_MAX;
  for (const auto& [id, at] : groups) {
    if (const Replica* replica = hub.find(id)) oldest = std::min(oldest, replica->oldest_batch());
  }
  Result<Recovery> read = co_await offload(
      hub.env, Work::background, [&disk = hub.env.disk(), segments = hub.wal.segments_from(oldest), groups] {
        return read_logs(disk, segments, groups);
      });
  co_return read ? *std::move(read) : Recovery();
}

// Their entries since their checkpoints are nowhere else, and their files may yet be read again.
Task<> carry_forward(Hub& hub) {
  Bases stuck;
  for (const auto& [id, replica] : hub.replicas()) {
    if (replica->holds_up_the_log()) stuck[id] = replica->base().at;
  }
  Recovery read = co_await read_back(hub, std::move(stuck));
  for (auto& [id, stored] : read.groups) {
    if (Replica* replica = hub.find(id); replica && stored.base) replica->carry_forward(stored.take_log());
  }
}

Task<> reload(Hub& hub) {
  const Bases intact = co_await with_intact_files(hub);
  if (intact.empty()) co_return;
  Recovery read = co_await read_back(hub, intact);
  std::vector<GroupId> rewound;
  for (auto& [id, stored] : read.groups) {
    Replica* replica = hub.find(id);
    if (replica && stored.base && stored.base->at == intact.at(id) && replica->rewind(stored.take_log()))
      rewound.push_back(id);
  }
  for (const GroupId id : rewound) {
    spdlog::info("the files of shard {} can be read again", id);
    hub.find(id)->restore();
  }
  for (const GroupId id : rewound) hub.find(id)->replay_forks();
  for (const GroupId id : rewound) hub.find(id)->ask_to_be_forked_again();
  hub.reconsider_doubts();
}

}  // namespace

Task<> reload_damaged(Hub& hub) {
  for (Duration pause = kShortestPause;;) {
    co_await sleep(hub.env, pause);
    const Instant began = hub.env.now();
    co_await reload(hub);
    co_await carry_forward(hub);
    pause = std::clamp(kPausePerWork * (hub.env.now() - began), kShortestPause, kLongestPause);
  }
}

}  // namespace varde::replica
