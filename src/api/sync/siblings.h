// Copies of a checkout that was copied with unsent edits. They share a random tag, which came with the first
// of those edits. An edit that one of them has landed, and that a colleague has then taken back, would merge
// a second time. So the cluster keeps which parts of which features each has sent, for as long as retry keys.
// What was sent to a workspace counts once that has been committed, by whomever.
#pragma once

#include <unordered_set>

#include "api/sync/offline_edit.h"

namespace varde::api {

class Siblings {
 public:
  explicit Siblings(Call& call);

  // False without a tag, and once the user has answered for all that they have sent.
  [[nodiscard]] bool may_matter() const { return !tag_.empty() && !is_answered_; }
  Task<Status> look_up(Instant deadline);
  // After that: whether the edit would change a part of `present` that one of them has sent.
  [[nodiscard]] bool have_sent(const OfflineEdit& edit, const std::optional<Bytes>& present,
                               const std::optional<Bytes>& result) const;

  void add_own(const OfflineEdit& edit);
  // After the commit, which stands whatever becomes of this. A repeat of the request makes up for a failure.
  Task<> note_own();

 private:
  [[nodiscard]] Bytes name_of_record(size_t number) const;
  Task<Result<bool>> has_landed(Feature record);

  Call& call_;
  std::string tag_;
  Key home_ = 0;
  bool is_answered_ = false, is_looked_up_ = false;
  std::unordered_set<uint64_t> sent_;  // Hashes of the parts.
  bool has_sent_too_many_ = false;     // To list, so any part may be among them.
  std::map<WorkspaceId, bool> is_committed_;
  std::string own_;  // Hashes, in hex.
};

}  // namespace varde::api
