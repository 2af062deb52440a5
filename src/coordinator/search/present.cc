// Finding the present of an area: from its hosts if it has many shards, and else from those.
#include "coordinator/search/present.h"

#include "coordinator/search/canvass.h"
#include "coordinator/search/cells.h"
#include "coordinator/search/reader.h"

namespace varde {

GridBox around(const std::vector<GridBox>& areas) {
  GridBox whole = areas.empty() ? kEverywhere : areas.front();
  for (const GridBox& area : areas) whole = whole.merged(area);
  return whole;
}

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

Task<Status> Reader::at_a_fresh_time(std::vector<GridBox> areas, FunctionRef<Task<Status>(ReadTime)> read) {
  constexpr size_t kMostShards = 64;
  size_t shards = 0;
  for (const GridBox& area : areas) {
    for_each_cell(context_.router, area, {},
                  [&](Key /*key*/, KeyRange /*cell*/) { return ++shards <= kMostShards; });
  }
  if (context_.catalog.has_answered() && context_.catalog.format() >= ChangesRequest::kGuessFormat &&
      shards <= kMostShards) {
    const Timestamp guess = context_.clock.now();
    const Status done = co_await read({ReadTime::Mode::exact, guess, /*is_a_guess=*/true});
    if (!done.is(Errc::stale) && !done.is(Errc::history_gone) && context_.clock.last_leap().to <= guess)
      co_return done;
  }
  co_return co_await read(ReadTime::exactly(CO_TRY(co_await fresh_time(std::move(areas)))));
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
