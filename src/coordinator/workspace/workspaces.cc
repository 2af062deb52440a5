#include "coordinator/workspace/workspaces.h"

#include "coordinator/commit/retries.h"
#include "coordinator/search/canvass.h"
#include "coordinator/search/cells.h"
#include "coordinator/tokens.h"
#include "coordinator/workspace/edit_rights.h"
#include "coordinator/workspace/lost_bases.h"
#include "map/feature/filter.h"

namespace varde {
namespace {

// Two collections may have a feature with the same id.
FeatureId dependency_id(const RowKey& note) { return {note.id.home, note.id.tag + note.layer.collection}; }

Change record_of_opening(const Workspace& workspace, const std::string& retry_key) {
  return make_retry_record("open " + retry_key + workspace.owner, std::nullopt, encode(workspace));
}

// A workspace opens only together with this row, so whoever else inserts it knows that it never will.
Change claim_on(WorkspaceId id) {
  return make_retry_record(fmt::format("claim {}", id), record_row(id).id.home, encode(id));
}

// The id of an opening's first try, or nothing if an earlier one within a period has made its pin. Tries that
// race share it, and its claim lets only one of them open. No id is used once its pin may count as an orphan,
// or its claim have expired.
std::optional<WorkspaceId> name_for_first_try(const Catalog& catalog, const WorkspaceRecord& record,
                                              bool projected, const std::string& retry_key) {
  const CatalogView& view = catalog.view();
  const int64_t period =
      std::clamp<Duration>(std::min(view.settings.recent_window, view.settings.retry_window) / 4, 1ns, 30s)
          .count();
  const auto id_in = [&](uint64_t number) {
    const GridBox area = record.pinned.value_or(GridBox{});
    const Bytes request = fmt::format("{} {} {} {} {} {} {} {} {} {}", period, number, projected,
                                      record.pinned.has_value(), area.min_x, area.min_y, area.max_x,
                                      area.max_y, record.about.owner.size(), record.about.owner + retry_key);
    return hash128(view.secret + request)[0] | 1;
  };
  const uint64_t present = raw(record.about.base) / period;
  for (const WorkspaceId id : {id_in(present - 1), id_in(present)}) {
    if (catalog.pin_of(Pin::Kind::workspace, id)) return std::nullopt;
  }
  return id_in(present);
}

}  // namespace

Workspaces::Workspaces(const Context& context, Committer& committer)
    : context_(context), committer_(committer), amended_(context.env) {
  chores_.spawn(release_orphaned_pins());
}

Task<Result<Workspace>> Workspaces::open(Session& session, Workspace workspace, PinScope scope,
                                         std::string retry_key, Instant deadline, Edit first) {
  workspace.editors.erase(session.user);
  workspace.owner = session.user;
  const Duration more =
      time_for_shards(context_, scope.box && !scope.projected ? to_grid(*scope.box) : kEverywhere);
  deadline += more;
  if (session.unkeyed) session.unkeyed->extend(more);
  const Result<Workspace> opened = co_await create(session, workspace, scope, retry_key, deadline, first);
  if (opened || retry_key.empty() || opened.is(Errc::outcome_unknown)) co_return opened;

  // The failure may be the work of an earlier try.
  const std::optional<Workspace> earlier = CO_TRY(
      co_await opened_with(session, retry_key, last_look_deadline(context_.env, deadline, opened.error())));
  if (!earlier) co_return opened;
  if (opened.is(Errc::exists) && workspace.id != 0 && earlier->id != workspace.id)
    chores_.spawn(release_pins(workspace.id));
  co_return *earlier;
}

Task<Result<std::optional<Workspace>>> Workspaces::opened_with(Session& session, const std::string& retry_key,
                                                               Instant deadline) {
  const RowKey row = record_of_opening({.owner = session.user}, retry_key).row;
  const std::optional<Row> earlier = CO_TRY(co_await find_retry_record(context_, row, deadline));
  if (!earlier) co_return std::nullopt;
  advance(session, earlier->version);
  const BytesView result = earlier->feature().payload();
  if (const auto refusal = Refusal::from(result)) co_return refusal->error;
  co_return CO_TRY(decode<Workspace>(result));
}

Task<Result<Workspace>> Workspaces::refuse_opening(Session& session, const std::string& retry_key, Error why,
                                                   Instant deadline) {
  const RowKey row = record_of_opening({.owner = session.user}, retry_key).row;
  const Bytes note = make_note(row.id, box_of(row.id.home), encode(Refusal{.error = why}));
  const auto plan = [&](auto refusal) -> Task<Result<Plan>> {
    if (refusal == Vote::Kind::mismatched) {
      if (CO_TRY(co_await find_retry_record(context_, row, deadline))) co_return Error{Errc::exists};
    }
    co_return Plan{.changes = {{row, std::nullopt, note}}};
  };
  const Result<Timestamp> recorded = co_await committer_.commit(plan, deadline);
  if (recorded) co_return why;
  const std::optional<Workspace> earlier = CO_TRY(co_await opened_with(session, retry_key, deadline));
  if (earlier) co_return *earlier;
  co_return recorded.error();
}

Task<Result<Workspace>> Workspaces::create(Session& session, Workspace& workspace, PinScope scope,
                                           std::string retry_key, Instant deadline, const Edit& first) {
  WorkspaceRecord record{.about = workspace};
  if (scope.box) record.pinned = to_grid(*scope.box);
  context_.clock.observe(session.token.value_or(kNever));
  const GridBox area = scope.projected ? kEverywhere : record.pinned.value_or(kEverywhere);
  Reader reader(context_, deadline);
  // A workspace's reads lock what they rest on. So among many hosts it does not wait until the slowest has
  // heard that later commits are to go above the base.
  const bool settles_aside = !first && context_.router.hosts().are_many(context_.catalog.hosts().size()) &&
                             is_worth_a_canvass(context_, area);
  record.about.base =
      CO_TRY(co_await (settles_aside ? reader.fresh_time({area}) : reader.settled_time(area)));
  Scope aside;
  std::optional<Future<Gathered<Canvassed>>> settled;
  if (settles_aside) {
    const Question question{.at = record.about.base, .settles = true, .area = area, .brief = true};
    settled = start(context_.env, aside, context_.router.hosts().ask(question, context_.catalog.hosts()));
  }
  // A revert's rows depend on its base, and may be staged under its id.
  record.about.id = workspace.id = context_.env.random().next() | 1;
  if (!retry_key.empty() && !first) {
    // A repeat makes no pin if an earlier try has opened. Otherwise that try's base may lack later commits.
    if (const auto id = name_for_first_try(context_.catalog, record, scope.projected, retry_key)) {
      record.about.id = workspace.id = *id;
    } else if (CO_TRY(co_await opened_with(session, retry_key, deadline))) {
      workspace.id = 0;
      co_return Error{Errc::exists};
    }
  }
  const Status pinned = harmless(co_await context_.catalog.add_pin(base_pin(record), deadline));
  if (pinned.is(Errc::history_gone)) co_return too_slow_to_commit();
  CO_TRY(pinned);

  Draft draft = Draft::unopened(record);
  const auto earned = [&] { return session.more_time ? *session.more_time : Duration(); };
  const Duration before = earned();
  if (first) CO_TRY(harmless(co_await first(draft)));
  deadline += earned() - before;
  const Plan rows = CO_TRY(co_await std::move(draft).finish(context_, committer_, deadline));
  const auto plan = [&](auto refusal) -> Task<Result<Plan>> {
    const Change once = record_of_opening(record.about, retry_key);
    if (!retry_key.empty() && refusal == Vote::Kind::mismatched) {
      if (CO_TRY(co_await find_retry_record(context_, once.row, deadline))) co_return Error{Errc::exists};
    }
    const Change claim = claim_on(record.about.id);
    if (refusal == Vote::Kind::mismatched &&
        CO_TRY(co_await find_retry_record(context_, claim.row, deadline)))
      co_return too_slow_to_commit();
    // A claim expires with the retry keys. But a shard that has dropped one has also cleaned up past the
    // base, and then refuses any read of that time. One that is merely slow to check the read says the same.
    if (refusal == Vote::Kind::clashed && record.about.base < context_.catalog.view().horizon)
      co_return too_slow_to_commit();
    Plan plan = rows;
    plan.staged_under = kFormat;  // Nobody has seen it, so it is as one that opened before an upgrade ended.
    plan.premises = {{{.id = claim.row.id}, record.about.base}};
    plan.changes.push_back(claim);
    if (!retry_key.empty()) plan.changes.push_back(once);
    co_return plan;
  };
  // A revert takes as long as its size needs, so no bound is promised for it.
  Task<Result<Timestamp>> opening =
      first ? committer_.commit(plan, deadline) : committer_.commit_for(session, plan, deadline);
  advance(session, CO_TRY(co_await std::move(opening)));
  if (settled) co_await within(context_.env, deadline - context_.env.now(), *settled, {});
  co_return record.about;
}

Task<Result<Workspace>> Workspaces::describe(Session& session, WorkspaceId id) {
  const Draft draft = CO_TRY(co_await Draft::read({context_, context_.deadline() - session.spent}, session,
                                                  id, present_for(session)));
  advance(session, draft.at());
  co_return draft.record.about;
}

Task<Result<std::vector<Workspace>>> Workspaces::list(Session& session) {
  std::vector<Workspace> open;
  const auto collect = [&](Feature note, Timestamp /*version*/) {
    Workspace about = read_record(note, context_.catalog.view()).about;
    if (is_reviewer(about, session) || check_may_edit(about, session)) open.push_back(std::move(about));
  };
  const Predicate everything = *Predicate::compile({});
  Reader reader(context_, context_.deadline());
  advance(session, CO_TRY(co_await reader.for_each(everything, {present_for(session)}, collect,
                                                   Layer::Kind::workspaces)));
  co_return open;
}

Task<Result<Workspace>> Workspaces::share(Session& session, WorkspaceId id, Sharing sharing) {
  co_return co_await revise_record(session, id, [&](WorkspaceRecord& record) {
    // Whoever hands it over may have written, and so must not approve.
    if (sharing.owner && *sharing.owner != record.about.owner && record.content() > 0)
      record.co_authors.insert({record.about.owner, session.user});
    return varde::share(record.about, session, sharing);
  });
}

Task<Result<Workspace>> Workspaces::approve(Session& session, WorkspaceId id, std::string shown) {
  const Shown token = CO_TRY(verify<Shown>(context_, shown));
  if (session.rights) {  // If the changes are altered after this, the token no longer fits.
    const Instant deadline = context_.deadline() - session.spent;
    const Draft draft =
        CO_TRY(co_await Draft::read_open({context_, deadline}, session, id, {ReadTime::Mode::fresh}));
    CO_TRY(co_await check_rights_to_edits(context_, session, draft, deadline));
  }
  co_return co_await revise_record(
      session, id, [&](WorkspaceRecord& record) { return varde::approve(record, session, token); });
}

Task<Status> Workspaces::withdraw_approval(Session& session, WorkspaceId id) {
  // The approver may no longer be allowed to look.
  Session looking = session;
  looking.admin = true;
  const Result<Workspace> revised = co_await revise_record(
      looking, id, [&](WorkspaceRecord& record) { return varde::withdraw_approval(record, session); });
  session.token = looking.token;
  CO_TRY(revised);
  co_return Done{};
}

Task<Result<Workspace>> Workspaces::revise_record(Session& session, WorkspaceId id,
                                                  std::function<Status(WorkspaceRecord&)> edit) {
  Workspace revised;
  const auto apply = [&](Draft& draft) -> Task<Status> {
    CO_TRY(edit(draft.record));
    revised = draft.record.about;
    co_return Done{};
  };
  const Instant deadline = context_.deadline() - session.spent;
  // If it seems that nothing is to be changed, no vote would notice that the record was out of date.
  const Draft latest =
      CO_TRY(co_await Draft::read({context_, deadline}, session, id, {ReadTime::Mode::fresh}));
  advance(session, latest.at());
  CO_TRY(co_await revise(session, id, deadline, apply));
  co_return revised;
}

Task<Status> Workspaces::discard(Session& session, WorkspaceId id) {
  const Instant deadline = context_.deadline() - session.spent;
  WorkspaceRecord record;
  const auto plan = [&](auto refusal) -> Task<Result<Plan>> {
    if (refusal) CO_TRY(co_await check_unsettled(context_, session, deadline));
    Draft draft = CO_TRY(co_await Draft::read_open({context_, deadline}, session, id, present_for(session)));
    CO_TRY(check_in_charge(draft.record.about, session));
    record = draft.record;
    Plan closing = std::move(draft).close();
    add_record(closing, session, record.about);
    co_return closing;
  };
  advance(session, CO_TRY(co_await committer_.commit_for(session, plan, deadline)));
  // The clock may have leapt past a hold that is still in force.
  if (record.hold_until != kNever) {
    std::ignore = co_await sweep(context_, record.extent, HoldRequest{.space = id}, deadline);
  }
  co_await release_pins(id);
  co_return Done{};
}

Task<> Workspaces::release_pins(WorkspaceId id) {
  const Instant deadline = context_.env.now() + 1s;
  const auto release = [&](Pin::Kind kind) {
    return context_.catalog.release_pins(kind, id, kForever, deadline);
  };
  const auto has_review = [&] { return context_.catalog.pin_of(Pin::Kind::review, id).has_value(); };
  // Side by side, since each takes a round. This host may have yet to hear of a review's pin, and
  // between far zones a needless release costs less than another round.
  const bool both = has_review() || !context_.catalog.view().settings.leader_zone.empty();
  std::vector<Task<Status>> releases;
  releases.push_back(release(Pin::Kind::workspace));
  if (both) releases.push_back(release(Pin::Kind::review));
  std::ignore = co_await all(context_.env, std::move(releases));
  if (!both && has_review()) std::ignore = co_await release(Pin::Kind::review);
}

// A coordinator may die between a workspace's pin and its record, or between closing it and the release.
Task<> Workspaces::release_orphaned_pins() {
  for (size_t overrides_settled = 0;;) {
    co_await sleep(context_.env, std::min<Duration>(context_.catalog.view().settings.recent_window, 30s));
    // A restore brings pins before their records.
    if (!context_.catalog.leading() || context_.catalog.view().restoring()) continue;
    const size_t overrides = context_.catalog.view().history.overrides.size();
    if (overrides != overrides_settled && context_.catalog.view().history.unmended().empty() &&
        co_await settle_lost_bases(context_, *this))
      overrides_settled = overrides;
    std::set<WorkspaceId> owners;
    for (const auto& [at, pin] : context_.catalog.view().pins) {
      const bool of_workspace = pin.kind == Pin::Kind::workspace || pin.kind == Pin::Kind::review;
      if (of_workspace && at < context_.catalog.view().horizon) owners.insert(pin.owner);
    }
    std::vector<FetchRequest::Wanted> wanted;
    wanted.reserve(owners.size());
    for (const WorkspaceId owner : owners) wanted.push_back({record_row(owner)});
    const auto records =
        co_await Reader(context_, context_.deadline()).fetch(std::move(wanted), {ReadTime::Mode::fresh});
    if (!records) continue;
    auto found = records->found.begin();
    for (const WorkspaceId owner : owners) {
      if (!found++->row && co_await stays_closed(owner)) co_await release_pins(owner);
    }
  }
}

// A coordinator that has made the pin may only be slow.
Task<bool> Workspaces::stays_closed(WorkspaceId id) {
  const Instant deadline = context_.deadline();
  const Change claim = claim_on(id);
  const auto plan = [&](auto /*refusal*/) -> Task<Result<Plan>> {
    if (CO_TRY(co_await find_retry_record(context_, claim.row, deadline))) co_return Plan{};
    co_return Plan{.changes = {claim}};
  };
  if (!co_await committer_.commit(plan, deadline)) co_return false;
  // Even if the claim was free, since that of an opening may have expired.
  const Result<std::optional<Row>> record = co_await find_retry_record(context_, record_row(id), deadline);
  co_return record && !*record;
}

Task<Result<Timestamp>> Workspaces::amend(Session& session, WorkspaceId id, Instant deadline, Edit edit,
                                          std::vector<Change> also) {
  return revise(
      session, id, deadline,
      [&session, edit = std::move(edit)](Draft& draft) -> Task<Status> {
        WorkspaceRecord& record = draft.record;
        CO_TRY(check_may_edit(record.about, session));
        const uint64_t content = record.content();
        CO_TRY(co_await edit(draft));
        if (record.content() != content && session.user != record.about.owner)
          record.co_authors.insert(session.user);
        co_return Done{};
      },
      std::move(also));
}

Task<Result<Timestamp>> Workspaces::revise(Session& session, WorkspaceId id, Instant deadline, Edit edit,
                                           std::vector<Change> also) {
  const bool queued = amending_.contains(id);
  while (!amending_.insert(id).second) {
    if (!co_await amended_.wait_until(deadline - 1s)) {
      co_return Error{Errc::overloaded, "too many changes to this workspace are waiting"};
    }
  }
  const Finally turn([this, id] {
    amending_.erase(id);
    amended_.notify();
  });
  // Staging splits shards, so its first commit is often refused. While the record stays, the plan is as good.
  std::optional<Plan> staged;
  Timestamp staged_on{};
  const auto plan = [&](auto refusal) -> Task<Result<Plan>> {
    if (refusal) CO_TRY(co_await check_unsettled(context_, session, deadline));
    Draft draft = CO_TRY(co_await Draft::read_open({context_, deadline}, session, id, present_for(session)));
    advance(session, draft.at());
    const Timestamp revision = draft.revision();
    if (staged && staged_on == revision && refusal != Vote::Kind::clashed) co_return *staged;
    staged.reset();
    note_unknown_authors(draft.record, context_.catalog.view());
    const Duration headway = session.headway;
    CO_TRY(co_await edit(draft));
    deadline += session.headway - headway;
    const Workspace about = draft.record.about;
    Plan plan = CO_TRY(co_await std::move(draft).finish(context_, committer_, deadline));
    add_record(plan, session, about);
    if (plan.staged && also.empty()) std::tie(staged, staged_on) = std::pair(plan, revision);
    plan.changes.insert(plan.changes.end(), also.begin(), also.end());
    co_return plan;
  };
  Result<Timestamp> at = co_await committer_.commit_for(session, plan, deadline, /*crowded=*/queued);
  // A commit or a rebase may have released the base meanwhile. The record then tells which.
  if (at.is(Errc::history_gone)) at = co_await committer_.commit_for(session, plan, deadline);
  if (at) advance(session, *at);
  co_return at;
}

Task<Result<std::vector<Dependency>>> Workspaces::dependencies(Session& session, WorkspaceId id) {
  const Instant deadline = context_.deadline();
  const Draft draft =
      CO_TRY(co_await Draft::read_open({context_, deadline}, session, id, present_for(session)));
  advance(session, draft.at());
  std::map<RowKey, Query> reads =
      CO_TRY(co_await draft.reads(context_, deadline + time_for_shards(context_, draft.record.extent)));
  std::vector<Dependency> dependencies;
  dependencies.reserve(reads.size());
  for (auto& [row, query] : reads) dependencies.push_back({dependency_id(row), std::move(query)});
  co_return dependencies;
}

Task<Status> Workspaces::drop_dependencies(Session& session, WorkspaceId id, std::optional<FeatureId> only) {
  const Instant deadline = context_.deadline() - session.spent;
  const auto drop = [&](Draft& draft) -> Task<Status> {
    const std::map<RowKey, Query> reads = CO_TRY(co_await draft.reads(context_, deadline));
    std::vector<FetchRequest::Wanted> wanted;
    for (const auto& [row, query] : reads) {
      if (only && dependency_id(row) != only) continue;
      // An owner who has lost a right must be able to go on.
      if (session.user != draft.record.about.owner &&
          !session.may_read(context_.catalog.view(), query.collection))
        continue;
      wanted.push_back({row});
      draft.drop_wide_read(row);
    }
    if (only && wanted.empty()) co_return Error{Errc::not_found, "the workspace has no such dependency"};
    FetchRequest::Reply reply = CO_TRY(co_await Reader(context_, deadline).fetch(wanted, draft.view().time));
    for (size_t i = 0; i < wanted.size(); ++i) {
      if (reply.found[i].row) draft.erase(wanted[i].row, *std::move(reply.found[i].row));
    }
    co_return Done{};
  };
  CO_TRY(co_await amend(session, id, deadline, drop));
  co_return Done{};
}

}  // namespace varde
