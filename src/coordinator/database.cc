#include "coordinator/database.h"

#include "base/hash.h"
#include "coordinator/backup/backups.h"
#include "coordinator/backup/mender.h"
#include "coordinator/commit/authors.h"
#include "coordinator/commit/retries.h"
#include "coordinator/commit/transactions.h"
#include "coordinator/history/feature_history.h"
#include "coordinator/history/feed.h"
#include "coordinator/history/revert.h"
#include "coordinator/rules/fence.h"
#include "coordinator/rules/proposals.h"
#include "coordinator/search/cells.h"
#include "coordinator/search/searches.h"
#include "coordinator/search/summaries.h"
#include "coordinator/workspace/keys.h"
#include "coordinator/workspace/landing.h"
#include "coordinator/workspace/old_reads.h"
#include "coordinator/workspace/own_changes.h"

namespace varde {
namespace {

// For a first page that outlasts a short recent window. A shard may choose its time, so the pin has a span.
Task<> keep_present_pinned(const Context& context) {
  const Duration window = context.catalog.view().settings.recent_window;
  const Timestamp began = context.clock.now();
  Pin pin = cursor_pin(context, context.env.random().next(), began - window / 4, kEverywhere, {});
  pin.until = began + kAnswerWithin;
  while (true) {
    co_await sleep(context.env, window / 3);
    std::ignore = co_await add_cursor_pin(context, pin);
  }
}

}  // namespace

struct Database::Parts {
  Context context;
  Backups backups{context};
  Committer committer{context};
  Workspaces workspaces{context, committer};
  Keys keys{context, committer, workspaces};
  Proposals proposals{context};
  Summaries summaries{context};
  Scope mender;

  template <class T, class... Args>
  Task<T> with_lander(Session& session, WorkspaceId id, Task<T> (Lander::*step)(Args...), Args... args) {
    CO_TRY(co_await widen_old_reads(context, workspaces, session, id));
    Lander lander(context, committer, workspaces, session, id);
    co_return co_await (lander.*step)(std::move(args)...);
  }
};

Database::Database(Rpc& rpc, Router& router, Catalog& catalog, size_t reply_bytes, size_t largest_commit)
    : parts_(new Parts{{rpc.env(),
                        rpc.clock(),
                        router,
                        catalog,
                        std::make_shared<ReplyMemory>(rpc.env(), reply_bytes),
                        {rpc, router, catalog},
                        HostClocks(rpc, router, catalog),
                        largest_commit}}) {
  parts_->mender.spawn(mend_after_overrides(parts_->context, parts_->committer));
}

Database::~Database() = default;

Backups& Database::backups() { return parts_->backups; }

Keys& Database::keys() { return parts_->keys; }

Task<Status> Database::fence(Instant deadline) { return fence_shards(parts_->context, deadline); }

Task<Status> Database::check_definitions_current(std::optional<CollectionId> collection, Instant deadline) {
  return varde::check_definitions_current(parts_->context, collection, deadline);
}

Task<Result<Ending>> Database::begin_ending(Instant deadline) {
  return varde::begin_ending(parts_->context, deadline);
}

Task<Status> Database::check_can_fence(Instant deadline) {
  return varde::check_can_fence(parts_->context, deadline);
}

Task<> Database::settle_proposal(CollectionId collection, uint64_t proposal, Instant until) {
  return parts_->proposals.settle(collection, proposal, until);
}

Task<Result<std::vector<CollectionSummary>>> Database::summarise(std::vector<CollectionId> collections) {
  return parts_->summaries.of(std::move(collections));
}

Task<Result<Traits>> Database::survey(Session& session, WorkspaceId workspace, CollectionId collection) {
  return survey_collection(parts_->context, session, workspace, collection);
}

std::string Database::format_session(const Session& session) {
  const Context& context = parts_->context;
  const bool grown = context.catalog.has_grown() && context.catalog.format() >= 3;
  return sign_session(context.catalog.view().secret, session.token ? *session.token : context.clock.now(),
                      grown ? Signer::grown : Signer::alone);
}

void Database::catch_up(Session& session) { advance(session, parts_->context.clock.now()); }

Result<std::optional<Timestamp>> Database::parse_session(std::string_view text) {
  return verify_session(parts_->context.catalog.view().secret, text);
}

Status Database::check_not_lost(std::string_view session) const {
  const std::optional<Restore>& restore = parts_->context.catalog.view().restore;
  if (!restore || !restore->may_lack(time_of_session(session).value_or(kNever))) return Done{};
  return fail(
      Errc::history_gone,
      "this cluster was restored to {}, and may lack what this session saw or wrote since: go on with "
      "the Varde-Session of this reply",
      format_timestamp(restore->at));
}

Task<Result<Page>> Database::search(Session& session, Search search) {
  const Context& context = parts_->context;
  std::optional<Query> first_in_workspace;
  if (search.workspace != kLiveMap && search.cursor.empty()) first_in_workspace = search.query;
  const auto may_have_a_pinned_base = [&context, space = search.workspace](const Query& query) {
    const std::optional<Pin> pin = context.catalog.pin_of(Pin::Kind::workspace, space);
    return !pin || !pin->area || query.near || query.id || pin->area->contains(Predicate::area_of(query));
  };
  Scope pinning;
  if (search.cursor.empty() && !search.snapshot &&
      context.catalog.view().settings.recent_window < kAnswerWithin + kMostTimeForShards)
    pinning.spawn(keep_present_pinned(context));
  Instant tried_at = context.env.now();
  Result<Page> page = co_await search_page(context, parts_->workspaces, session, std::move(search), tried_at);
  // What has gone may be only the workspace's state of that time.
  if (page.is(Errc::history_gone) && first_in_workspace && may_have_a_pinned_base(*first_in_workspace) &&
      tried_at + context.catalog.view().settings.recent_window / 2 < context.env.now())
    co_return Error{Errc::unavailable, "the search took too long"};
  co_return std::move(page);
}

Task<Status> Database::look_up(Session& session, WorkspaceId workspace, std::span<const FeatureName> names,
                               FunctionRef<void(size_t, Feature, Timestamp)> visit, Instant deadline) {
  Reader reader(parts_->context, deadline, &session);
  View view{{ReadTime::Mode::fresh, session.token.value_or(kNever)}};
  if (workspace != kLiveMap)
    view = CO_TRY(co_await Draft::read_open(reader, session, workspace, view.time)).view();
  const auto take = [&](size_t first, size_t count) -> Task<Result<bool>> {
    std::vector<FeatureKey> keys;
    for (const auto& [collection, id] : names.subspan(first, count)) keys.push_back({collection, id});
    const Reader::Lookups lookups = CO_TRY(co_await reader.look_up(keys, view));
    for (size_t place = first; const Lookup& lookup : lookups.found) {
      CO_TRY(lookup.check_known());
      if (const std::optional<Row>& row = lookup.visible()) visit(place, row->feature(), row->version);
      ++place;
    }
    co_return true;
  };
  co_return co_await reader.in_batches(names.size(), take);
}

Task<Result<std::unique_ptr<Reservation>>> Database::reserve(size_t bytes, Instant deadline) {
  auto reservation = std::make_unique<Reservation>(parts_->context.reply_memory);
  if (!co_await reservation->await_resize(bytes, deadline))
    co_return Error{Errc::overloaded, "other large requests have taken this node's memory"};
  co_return std::move(reservation);
}

Task<Result<Outcome>> Database::commit(Session& session, Transaction transaction, Instant deadline) {
  return run_transaction(parts_->context, parts_->committer, parts_->workspaces, session,
                         std::move(transaction), deadline);
}

Task<Result<FeedPage>> Database::changes(Session& session, Feed feed) {
  return read_feed(parts_->context, session, std::move(feed));
}

Task<Result<People>> Database::authors_of(Timestamp commit) {
  const Context& context = parts_->context;
  const Instant deadline = context.deadline();
  CO_TRY(co_await await_snapshot(context, commit));
  People people = CO_TRY(co_await find_authors(context, {kEverywhere}, {commit}, deadline))[commit];
  const CatalogView& view = context.catalog.view();
  if (view.format < kHistoryFormat || (!people.authors.empty() && commit > view.retries_horizon))
    co_return people;
  for (const auto& [id, trace] : CO_TRY(co_await trace_commits(context, commit, deadline)).commits)
    people.add(trace.author, trace.approver);
  co_return people;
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

Task<Result<Snapshot>> Database::pin_snapshot(Session& session, PinScope scope, Duration lifetime,
                                              std::string retry_key, std::optional<KeyedRequest>& keyed,
                                              const std::optional<KeyedRequest>& earlier) {
  const Context& context = parts_->context;
  const Instant deadline = context.deadline() - session.spent + time_for_shards(context, scope);
  Pin pin{.kind = Pin::Kind::snapshot, .owner = context.env.random().next(), .lifetime = lifetime};
  if (!retry_key.empty()) {
    pin.owner = hash128(retry_key + session.user)[0];
    CO_TRY(co_await context.catalog.refresh(deadline));
  }
  // An earlier try has made it, and it may have been released since.
  if (earlier) {
    const Timestamp at = parse_timestamp(earlier->note).value_or(kNever);
    advance(session, at);
    co_return Snapshot{pin.owner, at};
  }
  if (retry_key.empty() || !context.catalog.pin_of(pin.kind, pin.owner)) {
    if (scope.box) pin.area = to_grid(*scope.box);
    context.clock.observe(session.token.value_or(kNever));
    pin.at =
        CO_TRY(co_await Reader(context, deadline).settled_time(scope.projected ? std::nullopt : pin.area));
    if (keyed) keyed->note = format_timestamp(pin.at);
    const Status added = co_await context.catalog.add_pin(pin, {deadline, keyed});
    if (added.is(Errc::history_gone)) co_return too_slow_to_commit();
    CO_TRY(added);
  }
  // Of overlapping tries, the catalogue has kept the first to arrive.
  const Timestamp at = context.catalog.pin_of(pin.kind, pin.owner).value_or(Pin{.at = kNever}).at;
  if (at == kNever) co_return Error{Errc::unavailable, "the pin was released as it was made"};
  if (keyed) keyed->note = format_timestamp(at);
  advance(session, at);
  co_return Snapshot{pin.owner, at};
}

Task<Result<Workspace>> Database::open_workspace(Session& session, Workspace workspace, PinScope scope,
                                                 std::string retry_key) {
  return parts_->workspaces.open(session, std::move(workspace), scope, std::move(retry_key),
                                 parts_->context.deadline());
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

Task<Result<Workspace>> Database::share(Session& session, WorkspaceId id, std::set<std::string> reviewers) {
  return parts_->workspaces.share(session, id, std::move(reviewers));
}

Task<Result<Workspace>> Database::approve(Session& session, WorkspaceId id, std::string shown) {
  return parts_->workspaces.approve(session, id, std::move(shown));
}

Task<Status> Database::withdraw_approval(Session& session, WorkspaceId id) {
  return parts_->workspaces.withdraw_approval(session, id);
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

Task<Result<Outcome>> Database::land(Session& session, WorkspaceId id, std::string retry_key) {
  return parts_->with_lander(session, id, &Lander::land, std::move(retry_key));
}

}  // namespace varde
