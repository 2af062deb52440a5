// One small value that all of a host's replicas share, and that no group has to log. A newer revision
// replaces an older one. replication/README.md has the argument.
//
// Invariant: once a group's leader and a majority of its voters have a revision durably, every later leader
// has it before it leads.
#pragma once

#include "base/env/async.h"

namespace varde::replica {

class Wal;

struct BulletinRecord {
  uint64_t revision = 0;
  Bytes text;
  bool operator==(const BulletinRecord&) const = default;
};

class Bulletin {
 public:
  Bulletin(Env& env, Wal& wal, Env::Callback before_logging)
      : env_(env), wal_(wal), before_logging_(std::move(before_logging)) {}

  [[nodiscard]] const BulletinRecord& newest() const { return newest_; }
  void post(const BulletinRecord& record);  // Unless it is old.
  Future<Done> durable();                   // Set once newest() is.

  void recover(BulletinRecord record) { newest_ = std::move(record); }
  void write_record();

 private:
  Env& env_;
  Wal& wal_;
  Env::Callback before_logging_;
  BulletinRecord newest_;
};

}  // namespace varde::replica
