#include "coordinator/workspace/sharing.h"

namespace varde {

bool is_reviewer(const Workspace& workspace, const Session& session) {
  return !session.user.empty() && session.user != workspace.owner &&
         !workspace.editors.contains(session.user) &&
         (workspace.reviewers.contains(session.user) || workspace.reviewers.contains(kEveryAccount));
}

Status check_may_edit(const Workspace& workspace, const Session& session) {
  return workspace.editors.contains(session.user) ? Done{} : check_in_charge(workspace, session);
}

Status check_in_charge(const Workspace& workspace, const Session& session) {
  if (session.admin || session.user == workspace.owner) return Done{};
  return fail(Errc::forbidden, "the workspace belongs to {}", workspace.owner);
}

Status share(Workspace& workspace, const Session& session, const Sharing& sharing) {
  Workspace shared = workspace;
  if (sharing.owner && !shared.owner.empty()) shared.editors.insert(shared.owner);
  shared.owner = sharing.owner.value_or(shared.owner);
  shared.reviewers = sharing.reviewers.value_or(shared.reviewers);
  shared.editors = sharing.editors.value_or(shared.editors);
  shared.editors.erase(shared.owner);
  if (shared.approver == shared.owner) shared.approver.clear();
  // The repeat of a handover comes from someone who no longer owns it.
  const bool is_a_repeat = sharing.owner && encode(shared) == encode(workspace);
  TRY(is_a_repeat ? check_may_edit(workspace, session) : check_in_charge(workspace, session));
  workspace = std::move(shared);
  return Done{};
}

}  // namespace varde
