// Finding the present of an area: from its hosts if it has many shards, and else from those.
#include "coordinator/search/present.h"

#include "coordinator/search/canvass.h"
#include "coordinator/search/cells.h"
#include "coordinator/search/reader.h"

namespace varde {
namespace {

GridBox around(const std::vector<GridBox>& areas) {
  GridBox whole = areas.empty() ? kEverywhere : areas.front();
  for (const GridBox& area : areas) whole = whole.merged(area);
  return whole;
}

}  // namespace

Task<Result<Timestamp>> ask_leaders_the_time(const Context& context, std::vector<GridBox> areas,
                                             std::vector<KeyRange> keys, Instant deadline) {
  const auto stamps =
      CO_TRY(co_await sweep(context, areas, StampRequest{.area = around(areas)}, deadline, keys));
  for (const StampRequest::Reply& stamp : stamps) context.clock.observe(stamp.at);
  co_return context.clock.now();
}

Task<Result<Timestamp>> Reader::fresh_time(std::vector<GridBox> areas) {
  const bool asks_hosts =
      std::ranges::any_of(areas, [&](const GridBox& area) { return is_worth_a_canvass(context_, area); });
  if (asks_hosts) {
    if (Result<Timestamp> at = co_await context_.host_clocks.fresh_time(deadline_)) co_return std::move(at);
  }
  const auto round = [&]() -> Task<Result<Timestamp>> {
    Canvassed unsure = nobody_canvassed();
    if (asks_hosts) unsure = co_await canvass(context_, {.confirm = true, .area = around(areas)});
    co_return co_await ask_leaders_the_time(context_, areas, std::move(unsure.rest), deadline_);
  };
  const bool everywhere = std::ranges::count(areas, kEverywhere) > 0;
  co_return co_await (everywhere ? context_.fresh_everywhere.join(deadline_, round) : round());
}

Task<Result<Timestamp>> Reader::settled_time(std::optional<GridBox> only) {
  const GridBox area = only.value_or(kEverywhere);
  const auto round = [&]() -> Task<Result<Timestamp>> {
    const Timestamp at = CO_TRY(co_await fresh_time({area}));
    const Canvassed unsure = co_await canvass(context_, {.at = at, .settles = true, .area = area});
    CO_TRY(
        co_await sweep(context_, {area}, StampRequest{.area = area, .settle = at}, deadline_, unsure.rest));
    co_return at;
  };
  co_return co_await (area == kEverywhere ? context_.settled_everywhere.join(deadline_, round) : round());
}

}  // namespace varde
