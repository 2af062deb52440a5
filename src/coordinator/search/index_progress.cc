#include "shard/protocol/index_progress.h"

#include "catalog/state/indexes.h"
#include "coordinator/parts.h"

namespace varde {

Task<IndexReport> Database::index_progress(const Collection& collection) {
  const Context& context = parts_->context;
  const IndexProgressRequest request{collection.id, indexed_fields(collection)};
  co_return (co_await context.router.hosts().ask(request, context.catalog.hosts())).merged;
}

}  // namespace varde
