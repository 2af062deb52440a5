#pragma once

#include "replication/restart/lives.h"

namespace varde::replica {

// Keeps a host's ceiling while its log cannot be written, so that a full disk stops no read. The ceiling is
// the name of an empty file, which takes no room to change. The note has it too, since it vouches only for
// the log.
class SpareCeiling {
 public:
  SpareCeiling(Env& env, Lives& lives) : env_(env), lives_(lives) {}

  Status read();      // Changes nothing.
  Timestamp start();  // Returns the most that earlier lives kept here.
  // Calls `durable` unless the disk refuses, or an earlier write is still on its way.
  void write(Timestamp ceiling, std::function<void()> durable);

 private:
  Env& env_;
  Lives& lives_;
  std::optional<Timestamp> named_;  // By the file, if there is one.
  bool writing_ = false;
};

}  // namespace varde::replica
