#include "coordinator/history/revert.h"

#include <deque>

#include "coordinator/commit/retries.h"
#include "coordinator/history/reversal.h"
#include "coordinator/rights.h"
#include "coordinator/rules/completion.h"
#include "coordinator/search/canvass.h"
#include "coordinator/search/cells.h"
#include "coordinator/search/searches.h"
#include "coordinator/workspace/authorship.h"
#include "coordinator/workspace/merging.h"
#include "shard/protocol/overlay.h"

namespace varde {
namespace {

constexpr size_t kShardsAskedAtOnce = 512, kPagesAtOnce = 4;
// What a large revert may take beyond other requests.
constexpr Duration kTimePerChange = 200us, kTimePerByte = 1us;

bool is_final(const Error& error) { return error.code != Errc::outcome_unknown && !invites_a_retry(error); }

// Gives `take` every reply for these homes. Each home is in one shard's replies only, however shards split
// and merge. `take` may put off the deadline, and shards that had missed it are then asked again.
Task<Status> ask_homes(const Context& context, const std::vector<KeyRange>& homes, const CommitRequest& blank,
                       size_t at_once, const Instant& deadline,
                       FunctionRef<Task<Status>(KeyRange, CommitRequest::Reply)> take) {
  std::deque<CommitRequest> left;
  const auto plan = [&](KeyRange keys, CommitRequest request) {
    for_each_cell(context.router, kEverywhere, keys, [&](Key key, KeyRange cell) {
      std::tie(request.key, request.end) = std::pair(key, std::min(cell.end, keys.end));
      left.push_back(request);
      return true;
    });
  };
  for (const KeyRange keys : homes) plan(keys, blank);
  while (!left.empty()) {
    std::vector<Task<Result<CommitRequest::Reply>>> calls;
    while (calls.size() < std::min(at_once, left.size()))
      calls.push_back(context.router.call(left[calls.size()], deadline));
    const Instant given = deadline;
    std::optional<Error> failure;
    for (Result<CommitRequest::Reply>& answer : co_await all(context.env, std::move(calls))) {
      CommitRequest request = left.front();
      left.pop_front();
      if (!answer) {
        failure = failure.value_or(answer.error());
        left.push_back(request);
        continue;
      }
      CommitRequest::Reply reply = *std::move(answer);
      const KeyRange answered{request.key, reply.end};
      plan({reply.end, request.end}, request);
      if (reply.next) {
        request.from = *reply.next;
        plan(answered, request);
      }
      CO_TRY(co_await take(answered, std::move(reply)));
    }
    if (failure && (deadline == given || is_final(*failure))) co_return harmless(*failure);
  }
  co_return Done{};
}

std::vector<KeyRange> united(std::vector<KeyRange> ranges) {
  std::ranges::sort(ranges, {}, &KeyRange::begin);
  std::vector<KeyRange> apart;
  for (const KeyRange range : ranges) {
    if (apart.empty() || apart.back().end < range.begin) apart.push_back(range);
    apart.back().end = std::max(apart.back().end, range.end);
  }
  return apart;
}

void add(CommitTrace& sum, CommitTrace part) {
  if (sum.changes == 0) std::swap(sum, part);
  sum.changes += part.changes;
  sum.collections.merge(part.collections);
  if (sum.approver.empty()) sum.approver = std::move(part.approver);
  sum.credits.co_authors.merge(part.credits.co_authors);
  if (!part.author.empty() && part.author != sum.author) sum.credits.co_authors.insert(part.author);
  sum.workspace |= part.workspace;
  if (part.first) sum.first = std::min(*part.first, sum.first.value_or(kForever));
}

// By a view that is newer than the reads, and so than any by which a shard had cleaned up.
bool is_whole(const CatalogView& view, const CommitTrace& trace, Timestamp at) {
  if (!trace.stamped && at <= view.history.stamped_from) return false;
  return (trace.workspace && at > view.history.undo_horizon) ||
         std::ranges::all_of(trace.collections, [&](CollectionId collection) {
           return at > view.horizon_of(collection) || view.definitions.is_deleted(collection);
         });
}

// Nothing tells where a commit's features lay, so any commit from before the loss of an area may lack some.
Status check_nothing_lost(const CatalogView& view, Timestamp at, const CommitTrace* trace) {
  const auto may_have_a_part = [&](const Tear& tear) {
    return tear.from == kNever && at < tear.until && (!trace || trace->collections.contains(tear.collection));
  };
  if (std::ranges::none_of(view.history.tears, may_have_a_part)) return Done{};
  return Error{Errc::history_gone,
               "an area has been lost since that time, and with it perhaps a part of the commit"};
}

// A restore from format 2 has no tombstones.
bool may_have_lost_a_collection_since(const CatalogView& view, Timestamp at) {
  if (view.restore && at <= view.restore->at) return true;
  return !view.tombstones.empty() &&
         (view.tombstones.back().fenced == kNever || at <= view.tombstones.back().fenced);
}

// Whether another commit could have had the timestamp, and left no trace. Its first collection would have
// been deleted, or its history there have expired. A landing's note stays as long as any history does.
bool may_hide_another(const CatalogView& view, const CommitTrace& trace, Timestamp at) {
  if (view.definitions.is_deleted(*trace.collections.begin())) return true;
  // The timestamp tells what such a commit would have been. The trace may not: a workspace may have taken
  // back all that it wrote to its first collection.
  const uint64_t residue = raw(at) % kResidues, first = (residue - 1) / 2 % kResiduePeriod;
  const auto has_residue = [&](bool workspace) {
    return at > view.definitions.residues_from.value_or(kForever) && residue == residue_of(first, workspace);
  };
  // Of the ids that such a commit's first collection can have.
  const uint64_t period = has_residue(false) || has_residue(true) ? kResiduePeriod : 1;
  const auto has_a_suspect = [&](uint64_t low, uint64_t high) {
    return low + (first + period - low % period) % period <= high;
  };
  if (may_have_lost_a_collection_since(view, at) &&
      std::ranges::any_of(view.definitions.deleted,
                          [&](const auto& run) { return has_a_suspect(run.first, run.second); }))
    return true;
  if (has_residue(true) && at > view.history.undo_horizon) return false;
  return std::ranges::any_of(std::views::values(view.collections), [&](const Collection& collection) {
    return has_a_suspect(collection.id, collection.id) && at <= view.horizon_of(collection.id);
  });
}

// A node of 0.3.0 drops a commit's batch. So none may have run between `at` and the first commit that has it.
Status check_recorded_whole(const CatalogView& view, const CommitTrace& batch, Timestamp at) {
  if (at >= view.definitions.old_keys_until.value_or(kForever) || batch.first == at + 1ns) return Done{};
  return fail(Errc::unprocessable,
              "that timestamp is from before the cluster's upgrade from 0.3.0, or just after, and 0.3.0 "
              "recorded no batches{}",
              batch.first
                  ? fmt::format(". To revert only the commits that are recorded, use the timestamp {:016x}",
                                raw(*batch.first - 1ns))
                  : "");
}

Error gone() {
  return {Errc::history_gone,
          "what a commit of that time replaced is no longer kept. That takes historySeconds on every "
          "collection that it changed, or a workspace that landed within undoSeconds"};
}

// The recorded refusal of a client that must choose.
constexpr std::string_view kAmbiguous = "several commits have that timestamp";

// Shards drop staged rows that the horizon has passed, and a large revert outlasts the recent window.
Task<> hold_the_horizon(const Context& context) {
  const Duration pause = std::min<Duration>(context.catalog.view().settings.recent_window / 4, kAnswerWithin);
  const Pin pin{Pin::Kind::backup, context.env.random().next(), context.clock.now(), {}, 3 * kAnswerWithin,
                kForever};
  while (true) {
    co_await sleep(context.env, pause);
    std::ignore = co_await context.catalog.add_pin(pin, context.deadline());
  }
}

class Reverter {
 public:
  Reverter(const Context& context, Committer& committer, const Session& session, const Revert& revert)
      : context_(context),
        committer_(committer),
        session_(session),
        at_(revert.at),
        until_(revert.at),
        batch_(revert.batch),
        knows_tangles_(context.catalog.format() >= kDoubtsFormat),
        deadline_(context.deadline() - session.spent) {}

  // Gives the candidates if the client must choose.
  Task<Result<std::map<uint64_t, CommitTrace>>> choose(std::optional<uint64_t> pick) {
    CO_TRY(co_await await_snapshot(context_, at_));
    if (batch_ != 0) {
      pick = batch_;
      until_ = CO_TRY(harmless(co_await Reader(context_, deadline_).settled_time()));
    }
    Traces traces = CO_TRY(co_await trace_commits(context_, session_, until_, deadline_, batch_));
    deadline_ = traces.deadline;
    CO_TRY(harmless(co_await context_.catalog.refresh(deadline_)));
    const CatalogView& view = context_.catalog.view();
    auto& commits = traces.commits;
    if (pick) std::erase_if(commits, [&](const auto& commit) { return commit.first != pick; });
    std::erase_if(commits, [&](const auto& commit) {
      return !may_read_any(session_, view, commit.second.collections);
    });
    const size_t lost =
        std::erase_if(commits, [&](const auto& commit) { return !is_whole(view, commit.second, at_); });
    if (commits.empty() && at_ <= view.horizon) co_return gone();
    if (commits.empty() && lost > 0)
      co_return Error{Errc::history_gone, "that commit is from before the cluster's upgrade, or just after"};
    if (commits.empty()) CO_TRY(check_nothing_lost(view, at_, nullptr));
    if (commits.empty())
      co_return Error{Errc::not_found,
                      pick ? "no commit at that time has that id" : "no commit changed the map at that time"};
    if (!pick && (commits.size() + lost + traces.bare_landings > 1 ||
                  may_hide_another(view, commits.begin()->second, at_)))
      co_return std::move(commits);
    std::tie(commit_, trace_) = *commits.begin();
    CO_TRY(check_nothing_lost(view, at_, &trace_));
    if (trace_.first && *trace_.first <= at_) {
      co_return fail(
          Errc::unprocessable,
          "that batch already has a commit at {:016x}, so its name may have been used before. A batch "
          "is reverted as a whole, with a timestamp from before its first commit",
          raw(*trace_.first));
    }
    if (batch_ != 0) CO_TRY(check_recorded_whole(view, trace_, at_));
    homes_ = std::move(traces.homes);
    holding_.spawn(hold_the_horizon(context_));
    co_return std::map<uint64_t, CommitTrace>();
  }

  [[nodiscard]] Instant deadline() const { return deadline_; }

  Task<Status> fill(Draft& draft) {
    if (context_.catalog.format() >= kPiecesFormat) draft.record.undone = {at_, batch_};
    // What splits and joins have tied can only be judged as a whole, so it waits for a second pass.
    Reversal reversal({trace_.first.value_or(at_), until_, batch_}, draft.record.about.base);
    std::vector<KeyRange> tied_homes;
    const auto take_untied = [&](KeyRange homes, CommitRequest::Reply reply) -> Task<Status> {
      CO_TRY(co_await note_ties(reversal, reply.changes));
      const auto is_tied = [&](const PastChange& change) { return reversal.has(key_of(change)); };
      if (std::erase_if(reply.changes, is_tied) > 0) tied_homes.push_back(homes);
      co_return co_await write_back(draft, reversal, std::move(reply.changes));
    };
    const CommitRequest request{
        .at = until_, .only = commit_, .batch = batch_, .in_detail = batch_ != 0 && knows_tangles_};
    CO_TRY(co_await ask_homes(context_, homes_, request, kPagesAtOnce, deadline_, take_untied));
    if (!tied_homes.empty()) CO_TRY(co_await write_tied(draft, reversal, request, united(tied_homes)));
    for (const auto& [collection, homes] : revived_) {
      for (const GridBox& area : homes) draft.revive(collection, area);
    }
    CO_TRY(harmless(co_await context_.catalog.refresh(deadline_)));
    CO_TRY(check_nothing_lost(context_.catalog.view(), at_, &trace_));
    co_return is_whole(context_.catalog.view(), trace_, at_) ? Status(Done{}) : gone();
  }

 private:
  // A large revert goes on for as long as it gets further.
  void go_on(Reader& reader) {
    reader.allow_more_time();
    session_.allow(reader.deadline() - std::exchange(deadline_, reader.deadline()));
  }

  Task<Status> note_ties(Reversal& reversal, std::vector<PastChange>& changes) {
    std::erase_if(changes, [&](const PastChange& change) {
      return context_.catalog.view().definitions.is_deleted(change.collection);
    });
    Reader reader(context_, deadline_);
    CO_TRY(co_await reversal.note(reader, changes));
    go_on(reader);
    co_return Done{};
  }

  Task<Status> write_tied(Draft& draft, Reversal& reversal, const CommitRequest& request,
                          std::vector<KeyRange> homes) {
    Reader reader(context_, deadline_);
    CO_TRY(co_await reversal.judge(reader));
    go_on(reader);
    if (reversal.has_tangles() && !knows_tangles_)
      co_return Error{Errc::unprocessable,
                      "others have split or joined the same features, so that can only be reverted once "
                      "every node of the cluster has been upgraded"};
    const auto take = [&](KeyRange /*homes*/, CommitRequest::Reply reply) {
      std::erase_if(reply.changes,
                    [&](const PastChange& change) { return !reversal.awaits(key_of(change)); });
      return write_back(draft, reversal, std::move(reply.changes));
    };
    CO_TRY(co_await ask_homes(context_, homes, request, kPagesAtOnce, deadline_, take));
    CO_TRY(co_await write_back(draft, reversal, reversal.take_recalled()));
    CO_TRY(co_await write_back(draft, reversal, co_await reversal.take_needed_after_all(context_.env)));
    Meter meter(context_.env);
    for (auto& [key, ties] : co_await reversal.take_ties(context_.env)) {
      if (meter.spent()) co_await meter.refill();
      charge(Duration(100ns) * (5 + ties.sources.size() + ties.heirs.size()));
      ties.fit_to(context_.catalog.format());
      draft.tie(key, std::nullopt, ties);
      CO_TRY(co_await draft.unload(context_, committer_, deadline_));
    }
    co_return Done{};
  }

  Task<Status> write_back(Draft& draft, Reversal& reversal, std::vector<PastChange> changes) {
    std::erase_if(changes, [&](PastChange& change) {
      if (reversal.verdict_on(key_of(change)).is_tangled()) return false;
      if (change.spared) change.before = std::move(change.spared);
      return change.before == change.after;
    });
    Reader reader(context_, deadline_);
    Meter meter(context_.env);
    const auto write = [&](size_t first, size_t count) -> Task<Result<bool>> {
      const auto batch = std::span(changes).subspan(first, count);
      std::vector<FeatureKey> keys;
      for (const PastChange& change : batch) keys.push_back(key_of(change));
      const Reader::Lookups present =
          CO_TRY(co_await reader.look_up(keys, {ReadTime::exactly(draft.record.about.base)}));
      for (size_t i = 0; i < count; ++i) {
        if (meter.spent()) co_await meter.refill();
        CO_TRY(co_await write_back(draft, reversal, std::move(batch[i]), present.found[i]));
      }
      CO_TRY(co_await draft.unload(context_, committer_, deadline_));
      if (!draft.staging()) co_return true;
      draft.staging()->lift_limit();
      go_on(reader);
      co_return true;
    };
    co_return co_await reader.in_batches(changes.size(), write);
  }

  // The landing checks it again, against the map as it is then.
  Task<Status> check_rights(const PastChange& change) {
    return check_write(context_.env, context_.catalog, session_, change.collection,
                       std::optional<Feature>(change.after), std::optional<Feature>(change.before));
  }

  // It is an edit of its own, with its own time and author.
  Task<Status> write_back(Draft& draft, Reversal& reversal, PastChange change, const Lookup& present) {
    const FeatureKey key = key_of(change);
    const Reversal::Verdict verdict = reversal.verdict_on(key);
    if (verdict.is_tangled()) change.after = bytes_of(present.base);
    if (verdict.tangle == Reversal::Tangle::forgotten) change.before = change.after;
    if (session_.rights) CO_TRY(co_await check_rights(change));
    const SharedFiller filler = context_.rule_book.filler(context_.catalog.view(), change.collection);
    const bool generates = !filler->generated().empty();
    const auto holds = [&](const std::optional<Bytes>& feature) {
      if (!present.base || !feature) return !present.base && !feature;
      if (!generates) return is_unchanged(Feature(*feature), present.base->feature());
      return is_unchanged(Feature(filler->without_generated(Feature(*feature))),
                          Feature(filler->without_generated(present.base->feature())));
    };
    charge(500ns + per_kilobyte(300ns, present.base ? present.base->bytes.size() : 0));
    if (holds(change.before) && !verdict.has_passed_on) {
      reversal.note_left_out(std::move(change));
      co_return Done{};
    }
    reversal.note_written(change);
    if (!present.base) extend(revived_[key.collection], box_of(key.id.home));
    std::optional<Edit::Older> older;
    if (change.interrupted || verdict.is_tangled() || !holds(change.after)) {
      const Timestamp seen = knows_tangles_ ? std::max(verdict.at, change.last) : kNever;
      older = Edit::Older{std::move(change.after), seen, verdict.tangle};
    }
    if (generates && change.before) {
      change.before = CO_TRY(
          co_await fill_without_stalling(context_.env, filler, present, *std::move(change.before),
                                         occasion_of(context_, session_, context_.env.random().next())));
    }
    const Authorship authorship(draft.record, session_.user, present, change.before, filler.get());
    if (!authorship.writers().empty()) draft.record.about.authors.insert(session_.user);
    draft.write_back(key, present, std::move(change.before), std::move(older), authorship.writers(),
                     generated_in(filler.get(), {.all = true}));
    co_return Done{};
  }

  const Context& context_;
  Committer& committer_;
  const Session& session_;
  Timestamp at_, until_;
  uint64_t batch_;
  bool knows_tangles_;
  Instant deadline_;
  uint64_t commit_ = 0;
  CommitTrace trace_;
  std::vector<KeyRange> homes_;
  std::map<CollectionId, std::vector<GridBox>>
      revived_;  // Around the homes of the features that it brings back.
  Scope holding_;
};

}  // namespace

Task<Result<Traces>> trace_commits(const Context& context, const Session& session, Timestamp at,
                                   Instant deadline, uint64_t batch) {
  Traces traces{.deadline = deadline};
  if (at == kNever) co_return traces;
  const auto take = [&](KeyRange homes, CommitRequest::Reply reply) -> Task<Status> {
    if (std::ranges::any_of(reply.commits, [](const auto& commit) { return commit.second.changes > 0; }))
      traces.homes.push_back(homes);
    Duration more = kTimePerByte * reply.replaced_bytes;
    for (auto& [commit, trace] : reply.commits) {
      more += kTimePerChange * trace.changes;
      add(traces.commits[commit], std::move(trace));
    }
    traces.deadline += more;
    session.allow(more);
    co_return Done{};
  };
  const std::vector<KeyRange> homes =
      co_await keys_with_commits(context, batch == 0 ? at : kNever, at, /*settles=*/true);
  CO_TRY(co_await ask_homes(context, homes, {.at = at, .batch = batch}, kShardsAskedAtOnce, traces.deadline,
                            take));
  traces.bare_landings =
      std::erase_if(traces.commits, [](const auto& commit) { return commit.second.changes == 0; });
  co_return traces;
}

Task<Result<Reverted>> revert_commit(const Context& context, Committer& committer, Workspaces& workspaces,
                                     Session& session, Revert revert) {
  Reverter reverter(context, committer, session, revert);
  const std::string& key = revert.retry_key;
  std::map<uint64_t, CommitTrace> candidates;
  const auto first_try = [&]() -> Task<Result<Workspace>> {
    candidates = CO_TRY(co_await reverter.choose(revert.pick));
    if (!candidates.empty()) co_return Error{Errc::conflict, std::string(kAmbiguous)};
    advance(session, revert.at);
    co_return co_await workspaces.open(session, {.name = std::move(revert.name)}, {}, key,
                                       reverter.deadline(),
                                       [&](Draft& draft) { return reverter.fill(draft); });
  };
  // Time turns a 201, 404 or 409 into a 410. So a refusal takes the key before it is told.
  const auto once = [&]() -> Task<Result<Workspace>> {
    if (key.empty()) co_return co_await first_try();
    if (const auto earlier =
            CO_TRY(harmless(co_await workspaces.opened_with(session, key, reverter.deadline()))))
      co_return *earlier;
    Result<Workspace> opened = co_await first_try();
    if (opened || !is_final(opened.error())) co_return opened;
    co_return co_await workspaces.refuse_opening(
        session, key, opened.error(), last_look_deadline(context.env, reverter.deadline(), opened.error()));
  };
  Result<Workspace> opened = co_await once();
  if (opened || opened.error().detail != kAmbiguous) co_return Reverted{CO_TRY(std::move(opened))};
  if (candidates.empty()) {
    auto kept = co_await reverter.choose(revert.pick);
    if (kept || !is_final(kept.error())) candidates = CO_TRY(std::move(kept));
  }
  co_return Reverted{.candidates = std::move(candidates)};
}

}  // namespace varde
