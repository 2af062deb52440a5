#include "coordinator/commit/staging.h"

#include "base/env/meter.h"
#include "coordinator/search/reader.h"
#include "shard/protocol/overlay.h"
#include "shard/protocol/pins.h"

namespace varde {
namespace {

// Its own rows split shards as it goes, which must not take a request that began within the limit past it.
constexpr size_t kMostSplitting = 4;
constexpr size_t kBatchesPerCommit = 8;  // So a batch takes a shard under a millisecond.

}  // namespace

Staging::Staging(const Context& context, Committer& committer, WorkspaceId into, Instant deadline)
    : context_(context),
      committer_(committer),
      deadline_(deadline),
      staged_{(context.env.random().next() | 1) << 2, into, context.clock.now()},
      format_(context.catalog.format()),
      newest_(staged_.since) {}

bool Staging::lapsed() const {
  return may_drop_staged(staged_.since, context_.catalog.view().horizon) ||
         format_ < context_.catalog.format();
}

Task<Status> Staging::add(std::vector<Change> changes, Leeway leeway) {
  deadline_ = std::max(deadline_, leeway.deadline());
  Meter meter(context_.env);
  for (Change& change : changes) {
    if (meter.spent()) co_await meter.refill();
    if (change.after && !revising_) written_bytes_ += change.after->size();
    if (written_bytes_ > kMostWrittenBytes && !unlimited_) co_return writes_too_much();
    translate(std::move(change));
    if (batch_.size() * kBatchesPerCommit < context_.largest_commit &&
        batch_size_.own * kBatchesPerCommit < kLargestCommitBytes &&
        batch_size_.copies * 2 < kLargestCommitBytes)
      continue;
    CO_TRY(co_await send());
    if (copied_bytes_ > kLargestCommitBytes) leeway.note_progress();
    deadline_ = std::max(deadline_, leeway.deadline());
  }
  co_return Done{};
}

// A note over the old row reaches every shard that has a copy of it.
void Staging::translate(Change change) {
  const auto [layer, id] = change.row;
  const GridBox old = change.before ? change.before->feature().box() : box_of(id.home);
  if (staged_.into == kLiveMap && (first_collection_ == 0 || layer.collection < first_collection_))
    first_collection_ = layer.collection;
  if (staged_.into != kLiveMap) {
    if (change.before) put({removals_of(space()), layer.kind, layer.collection}, id, make_note(id, old, {}));
  } else if (!change.new_id) {
    const Edit whole{.fields = {.all = true}, .mergeable = false};
    const bool is_live = layer.space == kLiveMap;
    put(edit_layer(is_live ? space() : removals_of(space()), layer.collection), id,
        make_note(id, old, encode(whole)));
    if (!is_live) return;
  }
  if (change.after || revising_) put({space(), layer.kind, layer.collection}, id, std::move(change.after));
}

void Staging::put(Layer layer, FeatureId id, std::optional<Bytes> row) {
  charge(200ns);
  extend(extent_, box_of(id.home));
  if (row) extend(extent_, Feature(*row).box());
  batch_size_.add(context_, batch_.emplace_back(RowKey{layer, id}, std::nullopt, std::move(row), !revising_));
}

Task<Status> Staging::send() {
  if (batch_.empty()) co_return Done{};
  // As much as one commit may hold is under way at a time.
  const auto [own, copies, images] = std::exchange(batch_size_, {});
  copied_bytes_ += copies;
  if (!revising_) written_bytes_ += images / kMostSplitting;
  const size_t weight = std::clamp<size_t>(std::max(own, copies) * kBatchesPerCommit / kLargestCommitBytes, 1,
                                           kBatchesPerCommit);
  CO_TRY(co_await await_all_but(kBatchesPerCommit / weight - 1));
  Plan plan{.after = newest_, .changes = std::exchange(batch_, {})};
  if (revising_) {
    std::vector<FetchRequest::Wanted> wanted;
    wanted.reserve(plan.changes.size());
    for (const Change& change : plan.changes) wanted.push_back({change.row});
    auto staged =
        CO_TRY(co_await Reader(context_, deadline_).fetch(std::move(wanted), ReadTime::exactly(newest_)));
    for (size_t i = 0; i < plan.changes.size(); ++i) plan.changes[i].before = std::move(staged.found[i].row);
  }
  sent_.push_back(unlimited_ ? start(context_.env, insisting_, insist_on(std::move(plan)))
                             : committer_.commit_apart(std::move(plan), deadline_));
  co_return Done{};
}

Task<Result<Timestamp>> Staging::insist_on(Plan plan) {
  constexpr Duration kRelief = 200ms;
  while (true) {
    Result<Timestamp> at = co_await committer_.commit_apart(plan, deadline_);
    if (!at.is(Errc::overloaded) || context_.env.now() + kRelief >= deadline_) co_return std::move(at);
    co_await sleep(context_.env, kRelief);
  }
}

Task<Status> Staging::await_all_but(size_t batches) {
  for (; sent_.size() > batches; sent_.pop_front()) {
    const Result<Timestamp> at = harmless(co_await sent_.front());
    if (!at) co_return at.error();
    newest_ = std::max(newest_, *at);
  }
  co_return Done{};
}

Task<Status> Staging::complete(Plan& plan) {
  CO_TRY(co_await send());
  CO_TRY(co_await await_all_but(0));
  context_.clock.observe(newest_);
  plan.after = std::max(plan.after, newest_);
  plan.staged = staged_;
  plan.staged_under = format_;
  plan.insists = true;
  plan.extent = extent_;
  plan.first_collection = first_collection_;
  co_return Done{};
}

}  // namespace varde
