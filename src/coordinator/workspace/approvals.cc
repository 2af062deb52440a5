#include "coordinator/workspace/approvals.h"

#include "coordinator/search/cells.h"
#include "shard/protocol/edits.h"

namespace varde {

void note_unknown_authors(WorkspaceRecord& record, const CatalogView& view) {
  if (record.content() == 0) return;
  // Format 2 may since have written in it and moved its base, so it is enough that the cluster is so old.
  if (!record.written_is_whole && (record.newest_collection == 0 || view.history.stamped_from != kNever))
    record.co_authors.insert(kEveryAccount);
  if (record.about.authors.empty() && !record.unnamed_writer().empty())
    record.about.authors.insert(record.unnamed_writer());
}

bool is_second_person(const WorkspaceRecord& record, const Session& session) {
  return !session.user.empty() && session.user != record.about.owner &&
         !record.co_authors.contains(session.user);
}

Status check_shown(const WorkspaceRecord& record, const Session& session, const Shown& shown) {
  if (shown.workspace != record.about.id || shown.user != session.user)
    return Error{Errc::invalid, R"("shown" is from another workspace's listing, or another account's)"};
  if (shown.content != record.content())
    return Error{Errc::stale, "the workspace has changed since that listing: list its changes again"};
  if (shown.partial)
    return Error{Errc::stale, "that listing left out changes that you could not read: list them again"};
  return Done{};
}

Status approve(WorkspaceRecord& record, const Session& session, const Shown& shown) {
  if (session.user.empty())
    return Error{Errc::unprocessable,
                 "approval needs accounts, which this node lacks, because it runs without --tls"};
  if (!is_second_person(record, session))
    return Error{Errc::forbidden, "nobody can approve a workspace that they own or have written in"};
  if (session.admin && record.co_authors.contains(kEveryAccount)) {
    return Error{Errc::forbidden,
                 "the workspace is from before Varde recorded which admins write in one, so it takes a "
                 "reviewer who is not an admin"};
  }
  TRY(check_shown(record, session, shown));
  record.about.approver = session.user;
  return Done{};
}

Status withdraw_approval(WorkspaceRecord& record, const Session& session) {
  std::string& approver = record.about.approver;
  if (approver != session.user || approver.empty()) {
    if (!is_reviewer(record.about, session)) TRY(check_may_edit(record.about, session));
    if (!approver.empty() && !check_in_charge(record.about, session))
      return fail(Errc::forbidden, "the approval was given by {}", approver);
  }
  approver.clear();
  return Done{};
}

const ApprovalGuard::Names& ApprovalGuard::guarded() {
  const CatalogView& view = context_.catalog.view();
  const std::pair source(view.definitions.revision, view.collections.size());
  if (std::exchange(source_, source) == source) return guarded_;
  guarded_.clear();
  for (const auto& [name, collection] : view.collections) {
    if (collection.needs_approval) guarded_[collection.id] = name;
    newest_ = std::max(newest_, collection.id);
  }
  return guarded_;
}

// The requirement may just have been lifted, so it asks the catalogue before it believes in one.
Task<Result<std::optional<std::string>>> ApprovalGuard::first_guarded(std::vector<CollectionId> collections) {
  const auto is_guarded = [this](CollectionId id) { return guarded().contains(id); };
  if (std::ranges::none_of(collections, is_guarded)) co_return std::nullopt;
  CO_TRY(harmless(co_await context_.catalog.refresh(context_.env.now() + 1s)));
  const auto found = std::ranges::find_if(collections, is_guarded);
  co_return found == collections.end() ? std::nullopt : std::optional(guarded().at(*found));
}

Task<Status> ApprovalGuard::check_direct_writes(std::vector<CollectionId> collections) {
  const std::optional<std::string> name = CO_TRY(co_await first_guarded(std::move(collections)));
  if (!name) co_return Done{};
  co_return fail(Errc::forbidden,
                 "'{}' requires approval, so it cannot be written directly: write or import in a workspace, "
                 "and have another editor approve that",
                 *name);
}

Task<Status> ApprovalGuard::check_landing(const Draft& draft, Instant deadline) {
  const WorkspaceRecord& record = draft.record;
  // A collection may have had the requirement or rules from its start, and then no fence need tell of it.
  // The inspection that follows relies on this too, so an approved workspace is no exception.
  guarded();
  if (newest_ < record.newest_collection &&
      !context_.catalog.view().definitions.is_deleted(record.newest_collection))
    CO_TRY(harmless(co_await context_.catalog.refresh(deadline)));
  if (!record.about.approver.empty() || !guards_any()) co_return Done{};

  EditsRequest request{.space = draft.id(), .at = draft.at(), .limit = 1, .only = std::set<CollectionId>()};
  for (const auto& [id, name] : guarded()) request.only->insert(id);
  std::vector<CollectionId> written;
  for (const EditsRequest::Reply& reply :
       CO_TRY(co_await sweep(context_, record.extent, request, deadline))) {
    if (!reply.marks.empty()) written.push_back(reply.marks.front().collection);
  }
  if (written.empty()) co_return Done{};
  const std::optional<std::string> name = CO_TRY(co_await first_guarded(std::move(written)));
  if (!name) co_return co_await check_landing(draft, deadline);  // Each shard has named only one.
  co_return fail(Errc::forbidden,
                 "'{}' requires approval: share the workspace, and have another editor approve its changes. "
                 "An approval ends "
                 "with any later write, and with a rebase or a merge that alters the changes",
                 *name);
}

}  // namespace varde
