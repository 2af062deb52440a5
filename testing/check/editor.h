// A cartographer: opens a workspace, searches and draws in it, answers its conflicts, and lands it.
// When it cannot tell whether a change took effect, it walks away from the workspace, as a crashed client
// would.
#pragma once

#include "check/user.h"

namespace varde::check {

class Editor {
 public:
  explicit Editor(User& user) : user_(user) {}

  Task<> step();  // One workspace, from its opening to its end.
  // Learns the outcomes that are in doubt. Requires that no earlier try can still take effect.
  Task<bool> settle();

 private:
  // Each returns whether the edit can go on.
  Task<bool> open();
  Task<bool> search(User& reader);
  Task<bool> write(User& author);
  Task<bool> send(User& author, std::vector<Write> writes);
  Task<bool> drop_dependencies();
  Task<bool> rebase(std::optional<Reply> refusal = {});
  Task<bool> review(bool approves);
  Task<bool> seek_approval();
  Task<bool> work();
  Task<> land();
  Task<> write_as_colleague();
  Task<> note_base_before(size_t step);

  [[nodiscard]] std::string path(std::string_view rest = {}) const;

  // The workspace in hand.
  struct Open {
    Edit edit;
    Area district;
    double tracked_share = 1;  // Of its searches.
    std::vector<Ref> known;
    bool stragglers = false;                                 // A try that went unanswered may yet arrive.
    std::optional<std::pair<Evidence, size_t>> last_search;  // With the number of steps after it.
  };

  User& user_;
  Open open_;
  std::vector<std::pair<Edit, HttpRequest>> doubts_;
};

}  // namespace varde::check
