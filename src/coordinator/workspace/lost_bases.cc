#include "coordinator/workspace/lost_bases.h"

#include <spdlog/spdlog.h>

#include "coordinator/search/cells.h"
#include "shard/protocol/copies.h"

namespace varde {

// A workspace is pinned before its record is written. So one that is listed, and has no pin afterwards, has
// lost it or has closed. The pin of a closed one is an orphan like any other.
Task<Status> settle_lost_bases(const Context& context, Workspaces& workspaces) {
  std::vector<Pin> bases;
  const auto collect = [&](Feature note, Timestamp /*version*/) {
    bases.push_back(base_pin(decode_trusted<WorkspaceRecord>(note.payload())));
  };
  Session session;
  const Predicate everything = *Predicate::compile({});
  Reader reader(context, context.deadline());
  CO_TRY(co_await reader.for_each(everything, {present_for(session)}, collect, Layer::Kind::workspaces));
  if (bases.empty()) co_return Done{};
  std::set<WorkspaceId> landed;
  const Instant deadline = context.deadline() + time_for_shards(context, kEverywhere);
  const auto shards = CO_TRY(co_await sweep(context, {kEverywhere}, InventoryRequest{}, deadline));
  for (const InventoryRequest::Reply& shard : shards) landed.insert(shard.landed.begin(), shard.landed.end());
  CO_TRY(co_await context.catalog.refresh(context.deadline()));
  for (const Pin& base : bases) {
    std::string_view trouble = "was committed, and only a part of it may be in the map";
    if (!landed.contains(base.owner)) {
      if (context.catalog.pin_of(Pin::Kind::workspace, base.owner)) continue;
      const Status pinned = co_await context.catalog.add_pin(base, context.deadline());
      if (pinned) continue;
      if (!pinned.is(Errc::history_gone)) co_return pinned;
      trouble = "has lost its base";
    }
    const Status closed = co_await workspaces.discard(session, base.owner);
    if (closed.is(Errc::not_found)) continue;
    CO_TRY(closed);
    spdlog::warn("workspace {:016x} was open after an override, and is now closed: it {}", base.owner,
                 trouble);
  }
  co_return Done{};
}

}  // namespace varde
