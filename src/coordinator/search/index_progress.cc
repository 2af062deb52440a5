#include "shard/protocol/index_progress.h"

#include "catalog/state/indexes.h"
#include "coordinator/parts.h"

namespace varde {

Task<IndexReport> Database::index_progress(const Collection& collection) {
  const Context& context = parts_->context;
  const IndexProgressRequest request{collection.id, indexed_fields(collection)};
  Gathered<IndexReport> heard = co_await context.router.hosts().ask(request, context.catalog.hosts());
  // A shard whose leader is silent counts as one row that is still to do, so that no index seems ready.
  const auto is_unheard = [&](const auto& cell) { return heard.silent.contains(cell.second.shard.leader); };
  const auto unheard = std::ranges::count_if(context.router.map().cells(), is_unheard);
  for (const IndexFields& fields : request.indexes) heard.merged.indexes[fields].rows += unheard;
  co_return std::move(heard.merged);
}

}  // namespace varde
