// The applied part of the log, for those who follow a group without being members.
#include "replication/group/replica.h"

namespace varde::replica {

void Replica::keep_log_after(uint64_t index, uint64_t most_bytes) {
  core_.keep_after(raft::Index{index}, most_bytes);
}

std::optional<uint64_t> Replica::applied_bytes_after(raft::EntryId entry) const {
  if (entry.index > applied_ || !core_.log().holds(entry)) return std::nullopt;
  return core_.log().bytes(entry.index, applied_);
}

Excerpt Replica::applied_after(raft::EntryId entry) const {
  VARDE_CHECK(applied_bytes_after(entry).has_value());
  Excerpt excerpt{entry, core_.log().id(applied_)};
  for (raft::Index index = entry.index + 1; index <= applied_; index = index + 1) {
    if (const raft::EntryView held = core_.log().at(index); held.kind == raft::Kind::command)
      excerpt.commands.push_back({index, Bytes(held.data)});
  }
  return excerpt;
}

}  // namespace varde::replica
