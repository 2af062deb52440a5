#include "replication/bulletin.h"

#include "replication/log/wal.h"

namespace varde::replica {

void Bulletin::post(const BulletinRecord& record) {
  if (record.revision <= newest_.revision) return;
  newest_ = record;
  before_logging_();
  write_record();
}

Future<Done> Bulletin::durable() {
  Future<Done> done(env_);
  before_logging_();
  wal_.when_durable([done] { done.set(Done{}); });
  wal_.hurry();
  return done;
}

void Bulletin::write_record() {
  if (newest_.revision != 0) wal_.append(newest_);
}

}  // namespace varde::replica
