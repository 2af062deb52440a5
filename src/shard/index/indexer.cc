#include "shard/index/indexer.h"

#include "catalog/state/indexes.h"

namespace varde {

Indexer::Indexer(ShardContext context, Find find, Leaders leaders)
    : context_(context), find_(std::move(find)), leaders_(std::move(leaders)) {
  context.router.hosts().serve<IndexProgressRequest>(
      [this](const IndexProgressRequest& request) { return report(request); });
}

const std::shared_ptr<const WantedIndexes>& Indexer::wanted() {
  const CatalogView& view = context_.catalog.view();
  if (std::exchange(edition_, view.edition) == view.edition) return wanted_;
  WantedIndexes all;
  for (const auto& [name, collection] : view.collections) {
    if (std::vector indexes = indexed_fields(collection); !indexes.empty())
      all[collection.id] = std::move(indexes);
  }
  if (all.empty()) {
    wanted_.reset();
  } else if (!wanted_ || *wanted_ != all) {
    wanted_ = std::make_shared<const WantedIndexes>(std::move(all));
  }
  return wanted_;
}

void Indexer::look_at(Shard& shard) {
  Indexes indexes(shard.state().store());
  indexes.keep(shard.leader() ? wanted() : nullptr);
  if (!worker_ || !indexes.are_behind()) return;
  behind_.insert(shard.id());
  if (worker_->size() == 0) worker_->spawn(work());
}

// Shards take turns, so that a busy one keeps no other waiting.
Task<> Indexer::work() {
  for (GroupId id = 0; !behind_.empty();) {
    co_await give_way(context_.env);
    const auto next = behind_.upper_bound(id);
    id = behind_.extract(next == behind_.end() ? behind_.begin() : next).value();
    try {
      if (const Shard* shard = find_(id)) co_await Indexes(shard->state().store()).build_some();
      if (const Shard* shard = find_(id); shard != nullptr && Indexes(shard->state().store()).are_behind())
        behind_.insert(id);
    } catch (const Damaged& damage) {
      if (const Shard* shard = find_(id); shard != nullptr && shard->leader())
        shard->leader()->report_damage(damage);
    }
  }
}

Task<IndexProgressRequest::Reply> Indexer::report(const IndexProgressRequest& request) {
  IndexProgressRequest::Reply reply;
  Meter meter(context_.env);
  for (const GroupId id : leaders_()) {
    co_await meter.pace();
    Shard* shard = find_(id);
    if (shard == nullptr || !shard->leader()) continue;
    try {
      look_at(*shard);
      for (const IndexFields& fields : request.indexes)
        reply.indexes[fields].merge(Indexes(shard->state().store()).progress(request.collection, fields));
    } catch (const Damaged& damage) {
      shard->leader()->report_damage(damage);
    }
  }
  co_return reply;
}

}  // namespace varde
