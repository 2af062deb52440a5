#include "coordinator/workspace/whereabouts.h"

#include "coordinator/workspace/draft.h"
#include "map/feature/filter.h"

namespace varde {

Task<Result<std::vector<Whereabouts>>> find_workspaces_near(const Context& context, Box degrees,
                                                            Instant deadline) {
  std::set<WorkspaceId> near;
  for (const Box& part : boxes_of(degrees)) {
    const GridBox area = to_grid(part);
    charge(10ns * context.catalog.view().pins.size());
    for (const auto& [at, pin] : context.catalog.view().pins) {
      if (pin.kind == Pin::Kind::workspace && (!pin.area || pin.area->touches(area))) near.insert(pin.owner);
    }
  }
  const std::vector ids(near.begin(), near.end());
  std::vector<Whereabouts> found;
  Reader reader(context, deadline);
  Meter meter(context.env);
  const auto take = [&](size_t first, size_t count) -> Task<Result<bool>> {
    std::vector<FetchRequest::Wanted> wanted;
    for (const WorkspaceId id : std::span(ids).subspan(first, count)) wanted.push_back({record_row(id)});
    const FetchRequest::Reply reply =
        CO_TRY(co_await reader.fetch(std::move(wanted), {ReadTime::Mode::fresh}));
    for (const FetchRequest::Found& one : reply.found) {
      if (!one.row) continue;
      if (meter.spent()) co_await meter.refill();
      charge(500ns + per_kilobyte(2us, one.row->bytes.size()));
      auto record = decode_trusted<WorkspaceRecord>(one.row->feature().payload());
      record.about.tracking = {.area = record.about.tracking.area};  // The rest may be large.
      found.push_back({std::move(record.about), std::move(record.places), record.last_write});
    }
    co_return true;
  };
  CO_TRY(co_await reader.in_batches(ids.size(), take));
  co_return found;
}

}  // namespace varde
