#include "coordinator/workspace/lost_bases.h"

#include <spdlog/spdlog.h>

namespace varde {

// A workspace is pinned before its record is written. So one that is listed, and has no pin afterwards, has
// lost it or has closed. The pin of a closed one is an orphan like any other.
Task<Status> settle_lost_bases(const Context& context, Workspaces& workspaces) {
  std::vector<Pin> bases;
  const auto collect = [&](Feature note, Timestamp /*version*/) {
    bases.push_back(base_pin(decode_trusted<WorkspaceRecord>(note.payload())));
  };
  Session session{.admin = true};
  const Predicate everything = *Predicate::compile({});
  Reader reader(context, context.deadline());
  CO_TRY(co_await reader.for_each(everything, {present_for(session)}, collect, Layer::Kind::workspaces));
  CO_TRY(co_await context.catalog.refresh(context.deadline()));
  for (const Pin& base : bases) {
    if (context.catalog.pin_of(Pin::Kind::workspace, base.owner)) continue;
    Status settled = co_await context.catalog.add_pin(base, context.deadline());
    if (settled.is(Errc::history_gone)) {
      settled = co_await workspaces.discard(session, base.owner);
      if (settled)
        spdlog::warn("after an override, workspace {:016x} had no base, and is discarded", base.owner);
    }
    if (!settled.is(Errc::not_found)) CO_TRY(settled);
  }
  co_return Done{};
}

}  // namespace varde
