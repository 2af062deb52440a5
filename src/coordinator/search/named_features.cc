// Reads many features by their ids.
#include "coordinator/parts.h"

namespace varde {

Task<Status> Database::look_up(Session& session, WorkspaceId workspace, std::span<const FeatureName> names,
                               FunctionRef<void(size_t, Feature, Timestamp)> visit, Instant deadline) {
  Reader reader(parts_->context, deadline, &session);
  View view{{ReadTime::Mode::fresh, session.token.value_or(kNever)}};
  if (workspace != kLiveMap)
    view = CO_TRY(co_await Draft::read_open(reader, session, workspace, view.time)).view();
  constexpr size_t kCopies = 3;  // A visitor may keep them, and merge.
  size_t bytes = 0;
  const auto take = [&](size_t first, size_t count) -> Task<Result<bool>> {
    std::vector<FeatureKey> keys;
    for (const auto& [collection, id] : names.subspan(first, count)) keys.push_back({collection, id});
    const Reader::Lookups lookups = CO_TRY(co_await reader.look_up(keys, view));
    for (size_t place = first; const Lookup& lookup : lookups.found) {
      CO_TRY(lookup.check_known());
      if (const std::optional<Row>& row = lookup.visible()) {
        visit(place, row->feature(), row->version);
        bytes += row->bytes.size();
      }
      ++place;
    }
    CO_TRY(
        co_await session.hold(Session::Need::kept, kCopies * std::min(bytes, kMostFetchedBytes), deadline));
    co_return true;
  };
  co_return co_await reader.in_batches(names.size(), take);
}

}  // namespace varde
