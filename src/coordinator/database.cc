#include "coordinator/database.h"

#include "base/env/planned_stop.h"
#include "coordinator/backup/mender.h"
#include "coordinator/commit/transactions.h"
#include "coordinator/history/feature_history.h"
#include "coordinator/history/feed.h"
#include "coordinator/history/revert.h"
#include "coordinator/old/reads.h"
#include "coordinator/parts.h"
#include "coordinator/rules/fence.h"
#include "coordinator/search/cells.h"
#include "coordinator/search/differences.h"
#include "coordinator/search/searches.h"
#include "coordinator/search/stranded.h"
#include "coordinator/workspace/landing.h"
#include "coordinator/workspace/own_changes.h"
#include "coordinator/workspace/whereabouts.h"

namespace varde {
Database::Database(Rpc& rpc, Router& router, Catalog& catalog, std::shared_ptr<MemoryBudget> budget,
                   size_t overview_bytes, size_t largest_commit)
    : parts_(new Parts{{rpc.env(),
                        rpc.clock(),
                        router,
                        catalog,
                        std::make_shared<ReplyMemory>(rpc.env(), std::move(budget)),
                        {rpc, router, catalog},
                        HostClocks(rpc, router, catalog),
                        largest_commit}}) {
  parts_->tiles = std::make_unique<Tiles>(parts_->context, *this, overview_bytes);
  parts_->mender.spawn(mend_after_overrides(parts_->context, parts_->committer));
}

Database::~Database() = default;

void Database::retire() { parts_->context.stops_work_at = parts_->context.env.now() + kWorkDuringAStop; }

Backups& Database::backups() { return parts_->backups; }

Keys& Database::keys() { return parts_->keys; }

Tiles& Database::tiles() { return *parts_->tiles; }

Task<Status> Database::fence(Instant deadline) { return fence_shards(parts_->context, deadline); }

Task<Status> Database::check_definitions_current(std::optional<CollectionId> collection, Instant deadline) {
  return varde::check_definitions_current(parts_->context, collection, deadline);
}

Task<Result<Ending>> Database::begin_ending(Instant deadline) {
  return varde::begin_ending(parts_->context, deadline);
}

Task<> Database::settle_proposal(CollectionId collection, uint64_t proposal, Instant until) {
  return parts_->proposals.settle(collection, proposal, until);
}

Task<Result<std::vector<CollectionSummary>>> Database::summarise(std::vector<CollectionId> collections) {
  return parts_->summaries.of(std::move(collections));
}

Task<Result<Traits>> Database::survey(Session& session, WorkspaceId workspace, CollectionId collection,
                                      bool with_remnants) {
  return survey_collection(parts_->context, session, workspace, collection, with_remnants);
}

Task<bool> Database::has_stranded_shards() { return varde::has_stranded_shards(parts_->context); }

Task<Result<Page>> Database::search(Session& session, const Search& search) {
  return search_page(parts_->context, parts_->workspaces, session, search);
}

std::shared_ptr<MemoryAccount> Database::open_account() const {
  return std::make_shared<MemoryAccount>(parts_->context.reply_memory);
}

Duration Database::time_for_all_shards() const { return time_for_shards(parts_->context, kEverywhere); }

Task<Result<Outcome>> Database::commit(Session& session, Transaction transaction, Instant deadline) {
  return run_transaction(parts_->context, parts_->committer, parts_->workspaces, session,
                         std::move(transaction), deadline);
}

Task<Result<FeedPage>> Database::changes(Session& session, Feed feed) {
  return read_feed(parts_->context, session, std::move(feed));
}

Task<Result<Difference>> Database::compare(Session& session, Comparison comparison) {
  return find_difference(parts_->context, session, std::move(comparison));
}

Task<Result<HistoryPage>> Database::history(Session& session, CollectionId collection, FeatureId id,
                                            uint32_t limit, std::string cursor) {
  return read_history(parts_->context, session, collection, id, limit, std::move(cursor));
}

Task<Result<Reverted>> Database::revert(Session& session, Revert revert) {
  return revert_commit(parts_->context, parts_->committer, parts_->workspaces, session, std::move(revert));
}

Task<Status> Database::await_format(Format format, Instant deadline) {
  return varde::await_format(parts_->context, format, deadline);
}

Task<Result<Workspace>> Database::open_workspace(Session& session, Workspace workspace, PinScope scope,
                                                 std::string retry_key) {
  return parts_->workspaces.open(session, std::move(workspace), scope, std::move(retry_key),
                                 parts_->context.deadline() - session.spent);
}

Task<Result<Workspace>> Database::workspace(Session& session, WorkspaceId id) {
  return parts_->workspaces.describe(session, id);
}

Task<Result<std::vector<Workspace>>> Database::workspaces(Session& session) {
  return parts_->workspaces.list(session);
}

Task<Status> Database::discard(Session& session, WorkspaceId id) {
  return parts_->workspaces.discard(session, id);
}

Task<Result<std::vector<Dependency>>> Database::dependencies(Session& session, WorkspaceId id) {
  return parts_->workspaces.dependencies(session, id);
}

Task<Status> Database::drop_dependencies(Session& session, WorkspaceId id, std::optional<FeatureId> only) {
  return parts_->workspaces.drop_dependencies(session, id, only);
}

Task<Result<OwnChanges>> Database::own_changes(Session& session, WorkspaceId id, uint32_t limit,
                                               std::string cursor) {
  return list_own_changes(parts_->context, session, id, limit, std::move(cursor));
}

Task<Result<Workspace>> Database::share(Session& session, WorkspaceId id, Sharing sharing) {
  return parts_->workspaces.share(session, id, std::move(sharing));
}

Task<Result<Workspace>> Database::approve(Session& session, WorkspaceId id, std::string shown) {
  return parts_->workspaces.approve(session, id, std::move(shown));
}

Task<Status> Database::withdraw_approval(Session& session, WorkspaceId id) {
  return parts_->workspaces.withdraw_approval(session, id);
}

template <class T, class... Args>
Task<T> Database::Parts::with_lander(Session& session, WorkspaceId id, Task<T> (Lander::*step)(Args...),
                                     Args... args) {
  CO_TRY(co_await widen_old_reads(context, workspaces, session, id));
  Lander lander(context, committer, workspaces, session, id);
  co_return co_await (lander.*step)(std::move(args)...);
}

Task<Result<std::vector<Whereabouts>>> Database::workspaces_near(Box degrees, Instant deadline) {
  return find_workspaces_near(parts_->context, degrees, deadline);
}

Task<Result<Violations>> Database::violations(Session& session, WorkspaceId id) {
  return parts_->with_lander(session, id, &Lander::violations);
}

Task<Result<Conflicts>> Database::conflicts(Session& session, WorkspaceId id, uint32_t limit,
                                            std::string cursor) {
  return parts_->with_lander(session, id, &Lander::conflicts, limit, std::move(cursor));
}

Task<Result<Outcome>> Database::rebase(Session& session, WorkspaceId id, Rebase rebase) {
  return parts_->with_lander(session, id, &Lander::rebase, std::move(rebase));
}

Task<Result<Duration>> Database::hold(Session& session, WorkspaceId id) {
  return parts_->with_lander(session, id, &Lander::hold);
}

Task<Status> Database::release_hold(Session& session, WorkspaceId id) {
  return parts_->with_lander(session, id, &Lander::release_hold);
}

Task<Result<Outcome>> Database::land(Session& session, WorkspaceId id, LandingRequest request) {
  return parts_->with_lander(session, id, &Lander::land, std::move(request));
}

}  // namespace varde
