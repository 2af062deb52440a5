#pragma once

#include "replication/log/recovery.h"
#include "replication/log/wal.h"
#include "replication/protocol.h"

namespace varde::replica {

// What is known for certain of this host's disk, and of its peers' disks. replication/README.md has the
// argument.
//
// Invariant: before anything is acknowledged or voted, the note names this life and a batch that holds it.
// So a disk that matches the note has lost no promise of the last life.
class Lives {
 public:
  struct Listener {
    std::function<void()> changed;         // The disk or the incarnation has a new name.
    std::function<void(HostId)> recorded;  // incarnation_of() that peer has changed.
    std::function<void()> superseded;      // Another copy of this disk may have run in the meantime.
  };

  Lives(Env& env, HostId self, uint64_t precedence, Wal& wal, Listener listener);

  // `known_loss`: the disk is known to lack something that this host once had.
  void start(const Recovery& recovery, const Wal::Found& found, bool known_loss, uint64_t cluster);
  void write_records();
  // The cached catalogue may be older than the log, and messages must not name an older format than they
  // hold.
  void note_format(Format format);
  void note(BatchNumber durable);        // Before anybody is told of that batch.
  void note_ceiling(Timestamp ceiling);  // One that is not in the log.
  [[nodiscard]] Timestamp noted_ceiling() const;
  void hear(HostId from, const Ping& ping);
  // As if the peer had had a later incarnation. Its messages are dropped, and once told it doubts its disk.
  void supersede(HostId peer);
  void note_soundness() { has_counted_ = true; }  // Of any replica.
  void note_company(HostId peer);
  // The disk has proved to be old. It takes a new name, which no membership has. Once in a life is enough.
  void renew_disk();
  void seal(std::map<GroupId, SealedGroup> groups);  // And closes the log.

  [[nodiscard]] bool renewed() const { return renewed_; }
  // What shows that this life's disk lacked something, for a person; empty if nothing does.
  [[nodiscard]] std::string_view finding() const { return finding_; }
  [[nodiscard]] const LifeRecord& current() const { return current_; }
  [[nodiscard]] LifeSeen to_tell(BatchNumber durable) const;  // In a ping.
  // Whether the note has shown the disk to be whole at every restart since the life of that ordinal.
  [[nodiscard]] bool unbroken_since(uint64_t ordinal) const { return ordinal >= current_.unbroken_since; }
  // Whether the life of that ordinal made the last seal.
  [[nodiscard]] bool was_sealed(uint64_t ordinal) const {
    return ordinal != 0 && ordinal == current_.sealed_in;
  }
  // The peer's newest incarnation that is on this disk.
  [[nodiscard]] Incarnation incarnation_of(HostId peer) const;
  // A later incarnation of the peer has been heard of, so this one may be of an older copy of its disk.
  [[nodiscard]] bool is_superseded(HostId peer, uint64_t incarnation) const;
  [[nodiscard]] bool is_newest(HostId peer, Incarnation incarnation) const;
  [[nodiscard]] std::set<NodeId> nodes_met() const;  // The others, by this disk.
  [[nodiscard]] bool knows_another_node() const { return !nodes_met().empty(); }
  // Since the machine was booted, some life of this host has been in a cluster with another node.
  [[nodiscard]] bool has_had_company() const { return note_.company != 0; }

 private:
  struct Note {
    uint64_t life = 0;
    uint64_t earlier_life = 0;  // The disk may still end with that one, if `life` has promised nothing yet.
    BatchNumber durable = 0;
    uint64_t company = 0;
  };
  struct PeerIncarnation {
    Incarnation heard, durable;
  };

  void load_note();
  void store_note();
  void begin_run(uint64_t after, BatchNumber reached);
  [[nodiscard]] bool lacks(const LifeSeen& seen) const;
  void record(HostId peer, Incarnation incarnation);
  void announce_change();

  Env& env_;
  Wal& wal_;
  Listener listener_;
  uint64_t precedence_;  // As in NodeRecords.
  LifeRecord current_;
  LifeSeen recovered_;  // How the disk says that the last life ended.
  bool renewed_ = false;
  bool has_counted_ = false;  // Some replica has been sound in this life.
  std::string_view finding_;
  Note note_;
  BatchNumber first_batch_ = 0;        // The first that the note may name.
  BatchNumber incarnation_batch_ = 0;  // The first of this life that names the present incarnation.
  std::map<HostId, PeerIncarnation> peers_;
};

}  // namespace varde::replica
