// A user of long history: turns it on, reads features' histories and the map of long ago, and reverts
// commits.
#pragma once

#include "check/user.h"

namespace varde::check {

class Historian {
 public:
  explicit Historian(User& user) : user_(user) {}

  Task<> step();
  // Learns the outcomes that are in doubt. Requires that no earlier try can still take effect.
  Task<bool> settle();

 private:
  Task<> keep_history();
  Task<> revert_something();
  Task<> land(const std::string& workspace, const Undo& undo);

  User& user_;
  bool keeping_ = false;
  std::vector<std::pair<Edit, HttpRequest>> doubts_;
};

// Reads from a restored cluster what the source had promised to keep.
Task<> inspect_history(User& user, const History& source, Timestamp restored);

}  // namespace varde::check
