// A leader's chores: finishing for dead coordinators, and forgetting what nobody can ask for any more.
#include "base/rules.h"
#include "shard/leader/leader.h"
#include "shard/state/history.h"

namespace varde {
namespace {

constexpr Duration kNewLeaderTime = 1500ms;

// Recovery makes silent parts refuse, so it allows for the time that it takes to ask so many.
Duration patience_for_coordinator(const Part& part) {
  return 1s + std::min<Duration>(2s, 200us * part.others.size());
}

}  // namespace

void Leader::tick(Timestamp long_ago) {
  if (ledger().frozen) return;
  // Placement is waiting to hear how the load of a split or a move came out.
  if (demand_.age() < kNewLeaderTime && demand_.load() > kHotLoad / 16) catalog_.report_soon();
  concurrency_.expire(env_.now());
  for (const Pending& pending : concurrency_.pending()) {
    if (!pending.recovering && !pending.finishing &&
        env_.now() - pending.since >= patience_for_coordinator(*pending.part) &&
        ledger().prepared.contains(pending.txn)) {
      tenure_.spawn(recover(pending.txn));
    }
  }
  if (!forgetting_ && old_votes_.are_many(ledger().votes, long_ago, catalog_.view().settings.recent_window))
    tenure_.spawn(forget_votes(long_ago));
  keep_fence_current();
  drop_deleted_collections();
  drop_closed_workspaces();
  renew_sums();
  reshaper_.consider();
}

Task<> Leader::recover(TxnId txn) {
  concurrency_.find(txn)->recovering = true;
  const Status outcome = co_await resolver_.recover(txn, *ledger().prepared.at(txn));
  if (Pending* pending = concurrency_.find(txn)) {
    pending->recovering = false;
    if (!outcome) concurrency_.set_trouble(*pending, outcome.error().detail);
  }
}

Task<> Leader::forget_votes(Timestamp below) {
  forgetting_ = true;
  const auto for_each_old_vote = [&](auto visit) {
    for (const auto& [key, record] : ledger().votes) {
      if (key.txn.started >= below) break;
      visit(key.txn, record);
    }
  };
  std::set<Key> others;
  std::set<TxnId> asked_about;
  if (old_votes_.start_round()) {
    for_each_old_vote([&](TxnId txn, const VoteRecord& record) {
      others.insert(record.others.begin(), record.others.end());
      if (!record.others.empty()) asked_about.insert(txn);
    });
  }
  TxnResolver::Survey oldest_prepared;
  if (!others.empty()) oldest_prepared = co_await resolver_.survey(others);

  // Whatever is undecided now, or was when we asked, may commit before this command is applied.
  command::Forget forget{below};
  for (const Pending& pending : concurrency_.pending()) {
    if (pending.txn.started < below) forget.keep.insert(pending.txn);
  }
  for_each_old_vote([&](TxnId txn, const VoteRecord& record) {
    const auto may_ask = [&](Key other) {
      return !asked_about.contains(txn) || !others.contains(other) || !oldest_prepared->contains(other) ||
             oldest_prepared->at(other) <= txn.started;
    };
    if (enforced("remember-outcomes") && std::ranges::any_of(record.others, may_ask)) forget.keep.insert(txn);
  });
  if (tenure_.serving())
    std::ignore = co_await tenure_.await(group_.propose_lazily(tenure_.entry_for(std::move(forget))));
  forgetting_ = false;
}

Task<Result<Timestamp>> Leader::serve(const OldestPreparedRequest& request) {
  CO_TRY(co_await tenure_.await(group_.confirm()));
  CO_TRY(tenure_.owns(request.key));
  co_return ledger().prepared.empty() ? kForever : ledger().prepared.begin()->first.started;
}

// A workspace is pinned from before its first row until after it closes. So if its rows are older than
// the horizon, the view would show its pin; without one, it has been committed or discarded.
void Leader::drop_closed_workspaces() {
  const CatalogView& view = catalog_.view();
  if (env_.now() < next_drop_ || state_.folding() || !tenure_.serving()) return;
  next_drop_ = env_.now() + view.settings.recent_window / 10;

  std::map<WorkspaceId, Timestamp> newest;
  for (const auto& [layer, info] : state_.store().layers()) {
    if (layer.space != kLiveMap) newest[layer.space] = std::max(newest[layer.space], info.newest);
  }
  std::erase_if(newest, [&](const auto& space) {
    return is_staging(space.first) ? !may_drop_staged(space.second, view.horizon)
                                   : space.second >= view.horizon;
  });
  if (newest.empty() || view.edition < ledger().restored_edition) return;
  for (const auto& [at, pin] : view.pins) {
    // A backup may need one that has closed since it began.
    if (pin.kind == Pin::Kind::backup && enforced("backup-workspaces")) return;

    if (pin.kind == Pin::Kind::workspace) newest.erase(pin.owner);
  }
  for (const Pending& pending : concurrency_.pending()) {
    if (pending.part->landing) newest.erase(pending.part->landing->space);
    if (!pending.part->staged) continue;
    newest.erase(pending.part->staged->space);
    newest.erase(removals_of(pending.part->staged->space));
  }
  command::DropWorkspaces drop{{}, view.edition, view.horizon};
  for (const auto& [space, at] : newest) drop.spaces.push_back(space);
  if (!drop.spaces.empty()) group_.propose(tenure_.entry_for(drop), /*urgent=*/true);
}

}  // namespace varde
