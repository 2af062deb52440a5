#include "replication/log/recovery.h"

namespace varde::replica {
namespace {

void append_all(raft::Log& log, const std::vector<raft::EntryView>& entries) {
  for (const raft::EntryView& entry : entries) log.append(entry.term, entry.kind, Bytes(entry.data));
}

}  // namespace

raft::Log Recovery::Stored::take_log() {
  raft::Log log(base->at, base->members);
  if (!run.holds(base->at)) return log;
  for (raft::Index next = base->at.index + 1; next <= run.last().index; next = next + 1) {
    append_all(log, {run.at(next)});
    run.drop_through(next);
  }
  return log;
}

void Recovery::add(Record record) {
  if (const auto* started = std::get_if<LifeRecord>(&record)) {
    life = *started;
  } else if (const auto* raised = std::get_if<CeilingRecord>(&record)) {
    ceiling = *raised;
  } else if (auto* posted = std::get_if<BulletinRecord>(&record)) {
    bulletin = std::move(*posted);
  } else if (const auto* peer = std::get_if<PeerRecord>(&record)) {
    peers[peer->host] = peer->run;
  } else if (const auto* ballot = std::get_if<BallotRecord>(&record)) {
    groups[ballot->group].ballot = *ballot;
  } else if (const auto* entries = std::get_if<EntriesRecord>(&record)) {
    raft::Log& run = groups[entries->group].run;
    if (!run.holds(entries->prev)) run = raft::Log(entries->prev, {});
    run.drop_after(entries->prev.index);
    append_all(run, entries->entries);
  } else if (auto* base = std::get_if<BaseRecord>(&record)) {
    Stored& stored = groups[base->group];
    // A run that does not fit this base stays, since it may continue from the next one.
    if (stored.run.holds(base->at)) stored.run.drop_through(base->at.index);
    tombstones.erase(base->group);
    stored.base = std::move(*base);
  } else {
    auto& tombstone = std::get<TombstoneRecord>(record);
    groups.erase(tombstone.group);
    tombstones[tombstone.group] = tombstone;
  }
}

}  // namespace varde::replica
