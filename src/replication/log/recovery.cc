#include "replication/log/recovery.h"

namespace varde::replica {
namespace {

void append_all(raft::Log& log, const std::vector<raft::EntryView>& entries) {
  for (const raft::EntryView& entry : entries) log.append(entry.term, entry.kind, Bytes(entry.data));
}

}  // namespace

raft::Log Recovery::Stored::take_log() {
  raft::Log log(base->at, base->members);
  if (!tail.holds(base->at)) return log;
  for (raft::Index next = base->at.index + 1; next <= tail.last().index; next = next + 1) {
    append_all(log, {tail.at(next)});
    tail.drop_through(next);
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
    peers[peer->host] = peer->incarnation;
  } else if (const auto* ballot = std::get_if<BallotRecord>(&record)) {
    Stored& stored = groups[ballot->group];
    stored.ballot = *ballot;
    if (ballot->commit != raft::EntryId{}) stored.commit = ballot->commit;
  } else if (const auto* entries = std::get_if<EntriesRecord>(&record)) {
    raft::Log& tail = groups[entries->group].tail;
    if (!tail.holds(entries->prev)) tail = raft::Log(entries->prev, {});
    tail.drop_after(entries->prev.index);
    append_all(tail, entries->entries);
    if (tail.start().index <= entries->commit && entries->commit <= tail.last().index)
      groups[entries->group].commit = tail.id(entries->commit);
  } else if (auto* base = std::get_if<BaseRecord>(&record)) {
    Stored& stored = groups[base->group];
    // A tail that does not fit this base stays, since it may continue from the next one.
    if (stored.tail.holds(base->at)) stored.tail.drop_through(base->at.index);
    tombstones.erase(base->group);
    stored.base = std::move(*base);
  } else {
    auto& tombstone = std::get<TombstoneRecord>(record);
    groups.erase(tombstone.group);
    tombstones[tombstone.group] = tombstone;
  }
}

}  // namespace varde::replica
