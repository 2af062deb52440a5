// The fence against writes that were planned under an older definition of a collection. See shard/README.md.
#include "base/rules.h"
#include "shard/leader/leader.h"
#include "shard/protocol/fence.h"
#include "shard/state/history.h"

namespace varde {

Task<Result<FenceRequest::Reply>> Leader::serve(const FenceRequest& request) {
  fence_.raise(request.definitions);  // So that nothing that it forbids follows it in the log.
  while (ledger().fence.revision < request.definitions.revision) {
    CO_TRY(co_await tenure_.replicate(command::Fence{request.definitions}));
    CO_TRY(tenure_.owns(request.key));
  }
  const auto older = [&](const Pending& pending) {
    return pending.part->revision < request.definitions.revision;
  };
  CO_TRY(co_await admit(request.key, kForever, older, [](PatientRead& /*reads*/) { return true; }));
  co_return FenceRequest::Reply{ledger().keys.end};
}

Task<Result<RevisionRequest::Reply>> Leader::serve(const RevisionRequest& request) {
  CO_TRY(co_await tenure_.confirm());
  CO_TRY(tenure_.owns(request.key));
  const Definitions& fence = fence_.definitions();
  co_return RevisionRequest::Reply{
      fence.revision > request.revision &&
      (!request.collection || fence.changed_since(*request.collection, request.revision))};
}

// Its replicas must agree on which rows to drop, and on when a copy has had its last page.
void Leader::keep_fence_current() {
  const Definitions& known = catalog_.view().definitions;
  if (ledger().fence.revision >= known.revision || !tenure_.serving()) return;
  const auto is_deleted = [&](const auto& layer) {
    return layer.first.is_of_a_collection() && known.is_deleted(layer.first.collection);
  };
  if (std::ranges::any_of(state_.store().layers(), is_deleted) || !open_to_pages(known, state_).empty())
    group_.propose(tenure_.entry_for(command::Fence{known}), /*urgent=*/true);
}

// It looks again now and then, since a merge or a landing can bring more.
void Leader::drop_deleted_collections() {
  constexpr Duration kPeriod = 5s;
  const Definitions& fence = ledger().fence;
  const CatalogView& view = catalog_.view();
  const auto older = [&](const Pending& pending) { return pending.part->revision < fence.revision; };
  if (fence.deleted.empty() || (dropped_revision_ == fence.revision && env_.now() < next_look_for_deleted_) ||
      view.definitions.revision < fence.revision || !tenure_.serving() ||
      std::ranges::any_of(concurrency_.pending(), older))
    return;
  dropped_revision_ = fence.revision;
  next_look_for_deleted_ = env_.now() + kPeriod;
  // A backup that lists the collection had its pins before the deletion, so this view has them.
  const auto is_of_backup = [](const auto& pin) { return pin.second.kind == Pin::Kind::backup; };
  // The catalogue may have lost a deletion to an operator's override, and its next fence then undoes it.
  const auto is_deleted = [&](Layer layer) { return view.definitions.is_deleted(layer.collection); };
  const std::vector<Layer> layers = state_.deleted_layers();
  const auto is_shelved = [&](Layer layer) { return view.shelved.contains(layer.collection); };
  if (std::ranges::all_of(layers, is_shelved) || !std::ranges::all_of(layers, is_deleted) ||
      std::ranges::any_of(view.pins, is_of_backup))
    return;
  command::DropCollections drop{fence.revision};
  for (const auto& [id, shelved] : view.shelved) drop.spared.insert(id);
  group_.propose(tenure_.entry_for(drop), /*urgent=*/true);
}

bool Leader::is_outdated(const Part& part) const {
  const Definitions& fence = fence_.definitions();
  if (part.revision >= fence.revision || !enforced("fence")) return false;
  const auto changed = [&](CollectionId collection) {
    return fence.changed_since(collection, part.revision);
  };
  if (part.landing && part.landing->written ? std::ranges::any_of(*part.landing->written, changed)
                                            : part.landing || part.staged)
    return true;
  return std::ranges::any_of(part.premises,
                             [&](const Premise& read) { return changed(read.query.collection); }) ||
         std::ranges::any_of(part.writes, [&](const RowWrite& write) {
           return write.row.layer.is_of_a_collection() && changed(write.row.layer.collection);
         });
}

}  // namespace varde
