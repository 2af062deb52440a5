#include "coordinator/pieces/traced.h"

#include <ranges>

#include "coordinator/parts.h"

namespace varde {

Task<Result<Traced>> Database::trace(Session& session, WorkspaceId workspace,
                                     const std::map<FeatureKey, Sight>& seeds, Instant deadline) {
  const Context& context = parts_->context;
  Traced traced;
  if (seeds.empty() || context.catalog.format() < kPiecesFormat) co_return traced;
  Reader reader(context, deadline, &session);
  Tracing tracing{seeds};
  View view;
  if (workspace == kLiveMap) {
    std::vector<GridBox> homes;
    Meter meter(context.env);
    for (const FeatureKey& key : std::views::keys(seeds)) {
      if (meter.spent()) co_await meter.refill();
      charge(100ns);
      extend(homes, box_of(key.id.home));
    }
    tracing.until = CO_TRY(co_await reader.fresh_time(std::move(homes)));
    view.time = ReadTime::exactly(tracing.until);
  } else {
    const Draft draft =
        CO_TRY(co_await Draft::read_open(reader, session, workspace, {ReadTime::Mode::fresh}));
    view = draft.view();
    tracing.until = draft.record.about.base;
    tracing.overlay = {workspace, draft.at(), draft.record.has_ties};
    tracing.overlay.by_steps = seeds.begin()->second.is_in_workspace;
  }
  traced.descents = CO_TRY(co_await trace_descents(reader, std::move(tracing)));
  std::vector<FeatureKey> keys;
  std::ranges::copy(std::views::keys(traced.descents), std::back_inserter(keys));
  constexpr size_t kCopies = 5;  // They are merged, and written.
  size_t bytes = 0;
  const auto take = [&](size_t first, size_t count) -> Task<Result<bool>> {
    const Reader::Lookups lookups =
        CO_TRY(co_await reader.look_up(std::span(keys).subspan(first, count), view));
    for (const Lookup& lookup : lookups.found) {
      CO_TRY(lookup.check_known());
      const FeatureKey& key = keys[first++];
      if (lookup.visible()) bytes += traced.rows.emplace(key, *lookup.visible()).first->second.bytes.size();
    }
    if (bytes > kMostFetchedBytes) co_return names_too_much();
    CO_TRY(co_await session.hold(Session::Need::pieces, kCopies * bytes, deadline));
    co_return true;
  };
  CO_TRY(co_await reader.in_batches(keys.size(), take));
  co_return traced;
}

}  // namespace varde
