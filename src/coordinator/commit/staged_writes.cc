#include "coordinator/commit/staged_writes.h"

#include "base/env/sort.h"
#include "base/rules.h"
#include "coordinator/search/cells.h"
#include "coordinator/workspace/review.h"
#include "shard/protocol/overlay.h"

namespace varde {
namespace {

// Each leaves less to do again. After these, other writers of its features wait for a round or two.
constexpr int kSetbacksWithoutHold = 2;
constexpr Duration kLease = 1s;

}  // namespace

Change change_of(Rewrite feature) {
  return {{live_layer(feature.key.collection), feature.key.id},
          std::move(feature.was.base),
          std::move(feature.image),
          feature.new_id};
}

Change change_of(const FeatureKey& key, const Ties& ties) {
  charge(500ns);
  return {{pedigree_layer(key.collection), key.id}, std::nullopt, ties_note(key.id, ties), /*new_id=*/true};
}

Task<Status> StagedWrites::add_to(Plan& plan) {
  // A wait for a hold can outlast a short recent window, and with it the history that a review needs.
  const bool lapsing =
      reads_ && read_at_ + context_.catalog.view().settings.recent_window / 2 < context_.clock.now();
  if (!staging_ || staging_->lapsed() || lapsing || rewriter_.is_outdated()) {
    CO_TRY(co_await stage_all());
  } else {
    ++setbacks_;
  }
  const auto take = [this](std::vector<Rewrite> rewrites) { return stage(std::move(rewrites)); };
  Duration last_review = Duration::max();
  while (true) {
    CO_TRY(co_await staging_->complete(plan));
    const Instant began = context_.env.now();
    if (began >= deadline()) co_return Error{Errc::overloaded, "other commits kept changing its features"};
    const std::vector<FeatureKey> changed = CO_TRY(co_await review(plan));
    const Duration took = context_.env.now() - began;
    if (changed.empty() || !enforced("restage-changed")) {
      if (leaves_little(took, std::exchange(last_review, took))) break;
      continue;
    }
    ++setbacks_;
    staging_->revise();
    CO_TRY(co_await rewriter_.run_again({ReadTime::exactly(read_at_)}, changed, take));
    CO_TRY(co_await (rewriter_.is_outdated() ? stage_all() : stage_ties()));
  }
  plan.landing = Landing{staging_->space(), read_at_};
  // Or else any collection's new definition would refuse it, and its hold would keep others waiting
  // meanwhile.
  plan.landing->written = rewriter_.collections();
  co_return Done{};
}

Task<Status> StagedWrites::add_notes(std::vector<Change> notes, Plan& plan) {
  staging_->revise();
  CO_TRY(co_await staging_->add(std::move(notes)));
  co_return co_await staging_->complete(plan);
}

Task<Status> StagedWrites::stage_all() {
  staging_.emplace(context_, committer_, kLiveMap, deadline());
  held_since_.reset();
  std::vector<GridBox> homes = co_await rewriter_.homes();
  reads_ = !homes.empty();
  // An error that a write meets at this time is final.
  read_at_ = CO_TRY(co_await Reader(context_, deadline()).fresh_time(std::move(homes)));
  advance(session_, read_at_);
  const auto take = [this](std::vector<Rewrite> rewrites) { return stage(std::move(rewrites)); };
  CO_TRY(co_await rewriter_.run({ReadTime::exactly(read_at_)}, take));
  ties_.clear();
  co_return co_await stage_ties();
}

// Those that differ from what is staged.
Task<Status> StagedWrites::stage_ties() {
  if (!rewriter_.cuts().is_watching()) co_return Done{};
  TiesByFeature old = std::exchange(ties_, CO_TRY(co_await rewriter_.cuts().ties(context_.env)));
  Meter meter(context_.env);
  std::vector<Change> changes;
  for (const auto& [key, ties] : ties_) {
    if (meter.spent()) co_await meter.refill();
    charge(100ns);
    if (const auto staged = old.extract(key); !staged || staged.mapped() != ties)
      changes.push_back(change_of(key, ties));
  }
  for (const auto& [key, ties] : old) changes.push_back(change_of(key, {}));
  co_return co_await staging_->add(std::move(changes));
}

Task<Status> StagedWrites::stage(std::vector<Rewrite> rewrites) {
  std::vector<Change> changes;
  changes.reserve(rewrites.size());
  for (Rewrite& feature : rewrites) changes.push_back(change_of(std::move(feature)));
  CO_TRY(co_await staging_->add(std::move(changes), Leeway(headway_)));
  rewriter_.set_deadline(deadline());
  co_return Done{};
}

// It also has the shards fold what has landed before, which the votes would do while they are in people's
// way.
Task<Result<std::vector<FeatureKey>>> StagedWrites::review(const Plan& plan) {
  const WorkspaceId space = staging_->space();
  if (reads_ && setbacks_ >= kSetbacksWithoutHold) {
    if (!held_since_) held_since_ = context_.clock.now();
    CO_TRY(co_await sweep(context_, plan.extent, HoldRequest{0, space, *held_since_, false, kLease},
                          deadline()));
  }
  const Timestamp now = context_.clock.now();
  const ReviewRequest request{0, space, now, reads_ ? read_at_ : now, now};
  std::vector<FeatureKey> changed;
  for (const ReviewRequest::Reply& reply :
       CO_TRY(co_await sweep(context_, plan.extent, request, deadline()))) {
    for (const Finding& finding : reply.findings) changed.push_back(key_of(finding));
    for (const Doubt& doubt : reply.doubts) changed.push_back({doubt.collection, doubt.id});
  }
  Meter meter(context_.env);
  co_await sort_in_slices(meter, changed);
  changed.erase(std::unique(changed.begin(), changed.end()), changed.end());
  advance(session_, read_at_ = now);
  co_return changed;
}

}  // namespace varde
