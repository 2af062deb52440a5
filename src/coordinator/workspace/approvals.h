// Collections that change only through a workspace that a second person has approved.
//
// An approval lies in the workspace's record, and whatever alters the workspace's changes removes it in the
// same commit (Draft::finish). The landing expects the version of the record that it saw, so it lands exactly
// what was approved. Planners check in every attempt, and the fence (coordinator/rules/fence.h) stops those
// whose catalogue is older than the requirement.
#pragma once

#include "coordinator/workspace/draft.h"

namespace varde {

// Proof of what an account has been shown of a workspace's changes.
struct Shown {
  static constexpr char kTag = 'a';
  static constexpr std::string_view kName = R"(value for "shown")";
  WorkspaceId workspace = 0;
  uint64_t content = 0;  // See WorkspaceRecord::content().
  std::string user;
  bool partial = false;  // The listing left out changes that the account could not read.
  static constexpr std::tuple kAdded{Added{5, &Shown::partial}};
};

// Format 1 did not record which admins wrote in a workspace, so any may have. Nor did format 3 list its
// authors. For before each change, and before the landing.
void note_unknown_authors(WorkspaceRecord& record, const CatalogView& view);

// An account that neither owns the workspace nor has written in it.
bool is_second_person(const WorkspaceRecord& record, const Session& session);
// Errc::stale unless the session's listing showed all the changes, as they are now.
Status check_shown(const WorkspaceRecord& record, const Session& session, const Shown& shown);
Status approve(WorkspaceRecord& record, const Session& session, const Shown& shown);
Status withdraw_approval(WorkspaceRecord& record, const Session& session);

// Its checks fail with Errc::forbidden, once the catalogue has confirmed the requirement.
class ApprovalGuard {
 public:
  explicit ApprovalGuard(const Context& context) : context_(context) {}

  [[nodiscard]] bool guards_any() { return !guarded().empty(); }
  Task<Status> check_direct_writes(std::vector<CollectionId> collections);
  Task<Status> check_landing(const Draft& draft, Instant deadline);

 private:
  using Names = std::map<CollectionId, std::string>;

  const Names& guarded();
  Task<Result<std::optional<std::string>>> first_guarded(std::vector<CollectionId> collections);

  const Context& context_;
  // These follow from the catalogue. It cannot change them without changing `source_`.
  Names guarded_;
  CollectionId newest_ = 0;
  std::pair<uint64_t, size_t> source_;  // Its revision, and how many collections it has.
};

}  // namespace varde
