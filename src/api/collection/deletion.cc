// Deleting a collection.
#include "api/collection/dataset.h"
#include "api/write/keys.h"
#include "base/hash.h"
#include "coordinator/rights.h"

namespace varde::api {
namespace {

// Whether an earlier try has deleted it. That must not go on to delete a successor. Tombstones also know
// tries from before the catalogue kept keyed requests.
bool was_tried(const CatalogView& view, std::string_view name, uint64_t request) {
  return std::ranges::any_of(view.tombstones, [&](const Tombstone& tombstone) {
    return tombstone.name == name &&
           (tombstone.fenced == kNever || (request != 0 && tombstone.deleted_by == request));
  });
}

}  // namespace

Reply delete_collection(Call& call) {
  // Many clients would turn the deletion of a feature with the id ".." into this.
  if (std::string_view target = call.request.target; take_until(target, '?').ends_with('/'))
    co_return Error{Errc::invalid, "to delete a whole collection, leave out the last slash"};
  const Instant deadline = call.deadline();
  const std::string key = CO_TRY(call.retry_key());
  const uint64_t request = key.empty() ? 0 : hash128(key + call.session.user)[0];
  if (const Status refreshed = co_await call.catalog.refresh(deadline); !refreshed)
    co_return Error{Errc::unavailable, refreshed.error().detail};

  bool recorded = call.earlier.has_value();
  if (!recorded && !was_tried(call.catalog.view(), call.collection, request)) {
    const Dataset dataset = CO_TRY(find_dataset(call, call.collection));
    const Status deleted = co_await call.catalog.delete_collection(dataset.id, request, dataset.dialect(),
                                                                   call.errand(deadline));
    if (deleted.is(Errc::unprocessable) && !has_role(call.session, Account::Role::reader))
      co_return Error{Errc::unprocessable,
                      "another collection's rule notCrossedBy, or a reference, names it: remove that first"};
    if (!deleted.is(Errc::stale)) CO_TRY(deleted);  // Or another request has just done it.
    recorded = bool(deleted);
  }
  if (!recorded) CO_TRY(co_await remember(call, deadline));
  CO_TRY(co_await call.database.fence(deadline));
  call.database.catch_up(call.session);
  co_return no_content();
}

}  // namespace varde::api
