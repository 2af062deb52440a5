// Opening, changing and closing workspaces. landing.h has what brings one to the live map.
#pragma once

#include <set>

#include "coordinator/workspace/approvals.h"

namespace varde {

class Workspaces {
 public:
  Workspaces(const Context& context, Committer& committer);

  using Edit = std::function<Task<Status>(Draft&)>;

  // What `first` writes is there from the moment that it opens.
  Task<Result<Workspace>> open(Session& session, Workspace workspace, PinScope scope, std::string retry_key,
                               Instant deadline, Edit first = {});
  // As it was when an earlier try opened it, if one has. If one was refused for good, this fails as it did.
  Task<Result<std::optional<Workspace>>> opened_with(Session& session, const std::string& retry_key,
                                                     Instant deadline);
  // Makes `why` the result of every try with this key, unless another try has given it one. Gives that
  // result.
  Task<Result<Workspace>> refuse_opening(Session& session, const std::string& retry_key, Error why,
                                         Instant deadline);
  Task<Result<Workspace>> describe(Session& session, WorkspaceId id);
  Task<Result<std::vector<Workspace>>> list(Session& session);
  Task<Result<Workspace>> share(Session& session, WorkspaceId id, Sharing sharing);
  Task<Result<Workspace>> approve(Session& session, WorkspaceId id, std::string shown);
  Task<Status> withdraw_approval(Session& session, WorkspaceId id);
  Task<Status> discard(Session& session, WorkspaceId id);
  Task<Result<std::vector<Dependency>>> dependencies(Session& session, WorkspaceId id);
  Task<Status> drop_dependencies(Session& session, WorkspaceId id, std::optional<FeatureId> only);

  // Commits what `edit` does to a draft, and starts again from a new draft if another change came first.
  // `also` joins the commit. Only for those who may edit it.
  Task<Result<Timestamp>> amend(Session& session, WorkspaceId id, Instant deadline, Edit edit,
                                std::vector<Change> also = {});

  // Best effort: a pin that is left behind is found later.
  Task<> release_pins(WorkspaceId id);

  ApprovalGuard& guard() { return guard_; }

 private:
  // As amend(), for anyone who may look.
  Task<Result<Timestamp>> revise(Session& session, WorkspaceId id, Instant deadline, Edit edit,
                                 std::vector<Change> also = {});
  Task<Result<Workspace>> revise_record(Session& session, WorkspaceId id,
                                        std::function<Status(WorkspaceRecord&)> edit);
  // Gives `workspace` its id, also if it fails. That is zero if it has found an earlier try's opening.
  Task<Result<Workspace>> create(Session& session, Workspace& workspace, PinScope scope,
                                 std::string retry_key, Instant deadline, const Edit& first);
  Task<> release_orphaned_pins();
  Task<bool> stays_closed(WorkspaceId id);

  const Context& context_;
  Committer& committer_;
  ApprovalGuard guard_{context_};
  std::set<WorkspaceId> amending_;  // Changes from this host take turns rather than race.
  Signal amended_;
  Scope chores_;
};

}  // namespace varde
