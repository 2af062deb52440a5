#include "coordinator/workspace/landing.h"

#include <ranges>

#include "base/rules.h"
#include "coordinator/commit/retries.h"
#include "coordinator/search/cells.h"
#include "coordinator/workspace/edit_rights.h"
#include "coordinator/workspace/merging.h"

namespace varde {
namespace {

constexpr int kMostReviews = 4;
constexpr int kMergesWithoutHold = 2;  // Each leaves less for the next, so the hold is short.

}  // namespace

// Reviews until little is left. If busy traffic outruns that, a hold stops just the writes that would need
// merging, and those to large features that a shard cannot judge.
Task<Result<bool>> Lander::catch_up(const Draft& draft) {
  if (std::exchange(revision_, draft.revision()) != draft.revision()) {
    reviewed_ = draft.record.about.base;
    to_merge_.clear();
    staging_.reset();
  }
  // Only the base is pinned, and a wait for a hold can outlast a short recent window.
  if (reviewed_ + context_.catalog.view().settings.recent_window / 2 < draft.at())
    reviewed_ = draft.record.about.base;
  Duration last_review = Duration::max();
  for (int reviews = 1;; ++reviews) {
    if (held_) CO_TRY(co_await hold_merges());
    const Instant began = context_.env.now();
    const Timestamp up_to = context_.clock.now();
    // A feature to merge may have moved out of the overlay's reach, and is then found only by its base.
    const Timestamp since = to_merge_.empty() ? reviewed_ : draft.record.about.base;
    const Findings findings = CO_TRY(co_await review(draft, since, up_to));
    if (std::ranges::any_of(findings, &Finding::clash)) co_return false;
    if (!CO_TRY(co_await kindred_of(draft, up_to, findings)).by_head().empty()) co_return false;
    reviewed_ = up_to;
    const Findings earlier = std::exchange(to_merge_, {});
    std::ranges::set_union(earlier, findings, std::back_inserter(to_merge_));
    const bool outrun = std::exchange(outrun_, false) || to_merge_.size() > earlier.size();
    if (outrun && ++merges_ == kMergesWithoutHold) {
      held_ = draft.record.extent;
      continue;
    }
    const Duration took = context_.env.now() - began;
    if (leaves_little(took, std::exchange(last_review, took)) || reviews >= kMostReviews) co_return true;
  }
}

Task<Result<std::vector<Lander::Merge>>> Lander::work_out_merges(const Draft& draft) {
  std::vector<Merge> merges;
  const auto add = [&](const Finding& finding, const Lookup& mine, const Lookup& theirs) -> Result<bool> {
    if (!mine.base || !mine.image || !theirs.base) return Error{Errc::history_gone};
    merges.push_back({key_of(finding), mine, *theirs.base,
                      TRY(merged_image(*filler_of(finding.collection), mine, theirs))});
    return true;
  };
  CO_TRY(co_await compare(draft, reviewed_, to_merge_, add));
  co_return merges;
}

Task<Status> Lander::check_rights(const Draft& draft, std::span<const Merge> merges) {
  if (permitted_ != draft.revision())
    CO_TRY(co_await check_rights_to_edits(context_, session_, draft, deadline_));
  permitted_ = draft.revision();
  Meter meter(context_.env);
  for (const Merge& merge : merges) {
    co_await meter.pace();
    CO_TRY(co_await check_write(context_.env, context_.catalog, session_, merge.key.collection,
                                merge.theirs.feature(), std::optional<Feature>(merge.image)));
  }
  co_return Done{};
}

Task<Status> Lander::inspect(const Draft& draft, std::span<const Merge> merges, Plan& plan) {
  std::vector<Inspection::Item> merged;
  merged.reserve(merges.size());
  for (const Merge& merge : merges)
    merged.push_back({.key = merge.key,
                      .before = merge.theirs.feature(),
                      .after = std::optional<Feature>(merge.image),
                      .edit = merge.mine.edit ? std::optional(merge.mine.edit->feature()) : std::nullopt,
                      .replaced = merge.theirs.version,
                      .written = merge.mine.edit ? merge.mine.edit->version : kNever});
  CO_TRY(co_await inspection_.add_edits_of(draft, merged, deadline_));
  co_return co_await inspection_.check_neighbours(plan, leeway());
}

// They land on top of the workspace. A later attempt stages only those that have changed again.
Task<Status> Lander::stage(std::vector<Merge> merges, std::vector<Change> notes, Plan& plan) {
  if (staging_ && !staging_->lapsed()) {
    staging_->revise();
  } else {
    staging_.emplace(context_, committer_, kLiveMap, deadline_);
    staged_.clear();
  }
  std::vector<Change> changes;
  Meter meter(context_.env);
  for (Change& note : notes) {
    if (meter.spent()) co_await meter.refill();
    charge(200ns);
    if (staged_.try_emplace({note.row.layer.collection, note.row.id}).second)
      changes.push_back(std::move(note));
  }
  for (Merge& merge : merges) {
    co_await meter.pace();
    charge(500ns);
    if (std::exchange(staged_[merge.key], merge.theirs.version) == merge.theirs.version) continue;
    // The note over their version hides the workspace's too, unless that lies elsewhere.
    if (merge.mine.image && !merge.theirs.feature().box().contains(merge.mine.image->feature().box()))
      changes.push_back(
          {{image_layer(id_, merge.key.collection), merge.key.id}, std::move(merge.mine.image)});
    changes.push_back(
        {{live_layer(merge.key.collection), merge.key.id}, std::move(merge.theirs), std::move(merge.image)});
  }
  Status stored = co_await staging_->add(std::move(changes), deadline_);
  if (stored) stored = co_await staging_->complete(plan);
  if (!stored) staging_.reset();
  co_return stored;
}

// The commit names all who wrote, and whoever committed. Shards credit each feature to its own writers.
void Lander::credit(WorkspaceRecord record, Plan& plan) const {
  note_unknown_authors(record, context_.catalog.view());
  plan.approver = record.about.approver;
  // An admin may both approve and commit, and the record must still name two people.
  plan.author = plan.approver.empty() || record.about.owner.empty() ? session_.user : record.about.owner;
  plan.credits = {record.about.authors, request_.message};
  if (!session_.user.empty() && session_.user != plan.approver) plan.credits.co_authors.insert(session_.user);
  plan.credits.co_authors.erase(plan.author);
  if (!plan.credits.co_authors.empty()) plan.unnamed_writer = record.unnamed_writer();
}

// Its owner's clients still show the old base, so a refusal must leave that. The commit therefore takes each
// merged feature out of the overlay, and writes it to the live map itself, or stages it if there are many.
Task<Result<Plan>> Lander::plan_landing() {
  count_attempt();
  refused_.reset();
  denied_.reset();
  Draft draft = CO_TRY(co_await Draft::read({context_, deadline_}, session_, id_, present_for(session_)));
  if (draft.record.about.commit) co_return Plan{.after = *draft.record.about.commit};
  CO_TRY(check_may_edit(draft.record.about, session_));
  CO_TRY(co_await heed_refusal());
  context_.clock.observe(draft.at());
  if (past_limit_) co_return plan_denial(std::move(draft), *past_limit_);
  draft.note_losses(context_.catalog);
  if (!draft.record.lost.empty()) co_return plan_refusal_for_losses(std::move(draft));

  // A lack is told only after clashes, merges and broken rules, since mending those would end a new approval.
  const Status approved = co_await workspaces_.guard().check_landing(draft, deadline_);
  if (!approved.is(Errc::forbidden)) CO_TRY(approved);

  const bool is_clear = CO_TRY(co_await catch_up(draft));
  // The review may have waited for an area until its loss was accepted.
  if (!context_.catalog.view().history.unmended().empty())
    CO_TRY(co_await context_.catalog.refresh(deadline_));
  draft.note_losses(context_.catalog);
  if (!draft.record.lost.empty()) co_return plan_refusal_for_losses(std::move(draft));
  if (!is_clear) co_return co_await plan_refusal(draft.record.about.base);
  // A premise loses to every write that is pending in its area. A note waits for those, and can be held.
  if (held_ && !draft.record.wide_reads.empty()) {
    CO_TRY(co_await spread_wide_reads());
    merges_ = kMergesWithoutHold - 1;
    co_return co_await plan_landing();
  }
  Result<std::vector<Merge>> merged = co_await work_out_merges(draft);
  if (merged.is(Errc::too_large)) co_return plan_denial(std::move(draft), merged.error());
  std::vector<Merge> merges = CO_TRY(std::move(merged));

  if (session_.rights) {
    const Status allowed = co_await check_rights(draft, merges);
    if (allowed.is(Errc::forbidden)) co_return plan_denial(std::move(draft), allowed.error());
    CO_TRY(allowed);
  }

  if (const Status listed = shown_ ? check_shown(draft.record, session_, *shown_) : Done{}; !listed)
    co_return plan_denial(std::move(draft), listed.error());

  Plan ruled{.landing = Landing{id_}};
  if (inspection_.is_needed()) {
    const Status obeys = co_await inspect(draft, merges, ruled);
    if (!inspection_.violations().empty()) co_return co_await plan_refusal_for_rules(std::move(draft));
    if (obeys.is(Errc::too_large) || obeys.is(Errc::unprocessable))
      co_return plan_denial(std::move(draft), obeys.error());
    CO_TRY(obeys);
  }
  const auto alters_the_changes = [](const Merge& merge) {
    return merge.mine.base->bytes != bytes_of(merge.mine.image) &&
           merge.mine.base->bytes != merge.theirs.bytes;
  };
  if (std::ranges::any_of(merges, alters_the_changes)) {
    draft.record.about.approver.clear();
    const Status unguarded = co_await workspaces_.guard().check_landing(draft, deadline_);
    if (unguarded.is(Errc::forbidden))
      co_return co_await plan_refusal(draft.record.about.base, /*for_approval=*/true);
    CO_TRY(unguarded);
  }
  if (!approved) co_return plan_denial(std::move(draft), approved.error());

  CommitSize size;
  Meter meter(context_.env);
  for (const Merge& merge : merges) {
    if (meter.spent()) co_await meter.refill();
    size.own += merge.theirs.bytes.size() + (merge.image ? merge.image->size() : 0);
    size.add_copies(context_, merge.theirs.feature(), std::optional<Feature>(merge.image));
  }
  if (size.copied_images > kMostWrittenBytes) co_return plan_denial(std::move(draft), writes_too_much());
  Plan staged;
  std::vector<Change> notes = co_await inspection_.notes();
  if (size.needs_staging(context_, merges.size() + notes.size())) {
    const Status stored = co_await stage(std::exchange(merges, {}), std::exchange(notes, {}), staged);
    if (stored.is(Errc::too_large)) co_return plan_denial(std::move(draft), stored.error());
    CO_TRY(stored);
  }
  for (const Merge& merge : merges) draft.unwrite(merge.key, merge.mine);

  const RowKey remains = committed_row(id_);
  const WorkspaceRecord record = draft.record;
  Plan plan = std::move(draft).close();
  plan.changes.push_back({remains, std::nullopt, record_note(remains, {.about = record.about})});
  for (Merge& merge : merges) {
    plan.changes.push_back(
        {{live_layer(merge.key.collection), merge.key.id}, std::move(merge.theirs), std::move(merge.image)});
  }
  std::ranges::move(notes, std::back_inserter(plan.changes));
  plan.landing = Landing{id_, reviewed_};
  if (record.written_is_whole)
    std::ranges::copy(std::views::keys(record.written), std::back_inserter(plan.landing->written.emplace()));
  plan.premises = std::move(ruled.premises);
  for (const auto& [row, search] : record.wide_reads) {
    if (!context_.catalog.view().definitions.is_deleted(search.collection) &&
        enforced("wide-reads-at-landing"))
      plan.premises.push_back({search, reviewed_});
  }
  plan.holder = ruled.holder;
  plan.after = std::max(plan.after, staged.after);
  plan.staged = staged.staged;
  plan.staged_under = staged.staged_under;
  plan.insists = staged.insists;
  plan.extent = record.extent;
  if (!record.written.empty()) plan.first_collection = record.written.begin()->first;
  for (const GridBox& area : staged.extent) extend(plan.extent, area);
  CO_TRY(co_await spread_hold(record, plan));
  credit(record, plan);
  co_return plan;
}

Task<Result<Outcome>> Lander::land(LandingRequest request) {
  if (!request.shown.empty()) shown_ = CO_TRY(verify<Shown>(context_, request.shown));
  request_ = std::move(request);
  Result<Outcome> outcome = co_await try_to_land();
  if (outcome.is(Errc::not_found)) co_return co_await answer_for_a_discarded_one(outcome.error());
  // Whoever may not edit it leaves no record there, and is not told whether an earlier try has landed.
  session_.is_barred = outcome.is(Errc::forbidden) && !request_.retry_key.empty() && !denied_ && !was_denied_;
  co_return std::move(outcome);
}

Task<Result<Outcome>> Lander::try_to_land() {
  // The listing may be newer than the session.
  const ReadTime time = shown_ ? ReadTime{ReadTime::Mode::fresh} : present_for(session_);
  const Draft found = CO_TRY(co_await Draft::read({context_, deadline_}, session_, id_, time));
  // Later reads of the record then need no majority's word. The vote checks it in any case.
  if (shown_ || !session_.token) advance(session_, found.at());
  const WorkspaceRecord& record = found.record;
  CO_TRY(check_may_edit(record.about, session_));
  allow_time_for(record);
  const Committer::Planner planner = [this](auto refusal) {
    const bool lost_a_row = refusal == Vote::Kind::mismatched || refusal == Vote::Kind::busy;
    outrun_ = refusal == Vote::Kind::clashed || (lost_a_row && !to_merge_.empty());
    return plan_landing();
  };
  const auto commit = [&]() -> Task<Result<Timestamp>> {
    Result<Timestamp> at =
        co_await committer_.commit_for(session_, planner, deadline_, /*crowded=*/merges_ > 0);
    // An earlier try may meanwhile have moved the base and released the pin at the old one, and then landed.
    for (const Errc overtaken : {Errc::history_gone, Errc::not_found}) {
      if (at.is(overtaken)) at = co_await committer_.commit_for(session_, planner, deadline_);
    }
    co_return at;
  };
  Result<Timestamp> at = co_await commit();
  // A limit may show only when the plan is divided among the shards.
  if (!request_.retry_key.empty() && !denied_ && (at.is(Errc::too_large) || at.is(Errc::unprocessable))) {
    past_limit_ = at.error();
    at = co_await commit();
  }
  if (denied_) at = at ? *denied_ : harmless(at.error());
  if (!at || refused_) {
    if (held_)
      std::ignore = co_await sweep(context_, *held_, HoldRequest{.space = id_, .merges = true},
                                   context_.env.now() + 1s);
    if (refused_ && (at || at.is(Errc::conflict))) co_return Outcome{.refused = std::move(refused_)};
    // The base is pinned, so another try can succeed, and this must not pass for a refusal.
    if (at.is(Errc::history_gone)) co_return too_slow_to_commit();
    co_return refused_ ? harmless(at.error()) : at.error();
  }
  advance(session_, *at);
  co_await workspaces_.release_pins(id_);
  co_return Outcome{*at};
}

}  // namespace varde
