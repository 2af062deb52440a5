// A checkout or an export, which sends its edits and answers their clashes as docs/reference/sync-protocol.md
// says.
#pragma once

#include "check/listing.h"
#include "check/user.h"

namespace varde::check {

class OfflineFile {
 public:
  // All is JSON, and empty for none.
  struct Row {
    std::string etag, was, mine;
    std::string brief;  // The members that an update of fields may have in place of `was` and `mine`.
    std::string more;   // Further members. Both have a comma before each.
  };
  struct Steps {
    std::function<Task<Reply>(HttpRequest)> send;
    std::function<bool(Listing&, const Reply&)> choose;  // Gives the answers. False gives up.
    std::function<void(const Listing&)> note_answers;    // Once the file has them.
  };

  // An import sends all its features whole, also those that it has only shown, and never withdraws.
  OfflineFile(std::map<FullName, Row> rows, bool is_import) : rows_(std::move(rows)), is_import_(is_import) {}

  // Gives whether its edits have landed, or the answers have left none.
  Task<bool> sync(Steps steps);

 private:
  [[nodiscard]] HttpRequest request(bool withdraws) const;
  bool show_members(const Listing& listing);
  bool take_answers(const Listing& listing);

  std::map<FullName, Row> rows_;  // Edited or not.
  bool is_import_;
  std::set<FullName> shown_;  // It sends these whole, even if it has not edited them.
};

}  // namespace varde::check
