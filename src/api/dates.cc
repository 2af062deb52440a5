#include "api/dates.h"

namespace varde::api {

bool depends_on_dates(const Call& call, const Route& route) {
  const auto is_a_date = [](const Call::Parameter& given) {
    return (given.name == "snapshot" || given.name == "since" || given.name == "until") &&
           !parse_timestamp(given.value);
  };
  return route.method == "GET" &&
         (route.handler == get_history || std::ranges::any_of(call.parameters, is_a_date));
}

Reply read_by_dates(Call& call, const Route& route) {
  const Instant deadline = call.deadline();
  const LongHistory& history = call.catalog.view().history;
  const Era used = history.last_era();
  const std::string id = call.id;
  Result<HttpResponse> response = co_await route.handler(call);
  if (response.is(Errc::unavailable) || response.is(Errc::outcome_unknown) || response.is(Errc::overloaded))
    co_return std::move(response);
  // The shards' replies have brought this host's clock through every leap. A refusal may have needed none.
  Session present;
  call.database.catch_up(present);
  const bool fits = used.fits(*present.token, call.env.wall_clock());
  if (fits && response) co_return std::move(response);
  const Status refreshed =
      co_await call.catalog.refresh(std::min(deadline, call.env.now() + kCatalogPatience));
  if (!refreshed && !fits)
    co_return fail(Errc::unavailable, "dates need the catalogue just now, and {}", refreshed.error().detail);
  if (history.last_era() == used) co_return std::move(response);
  response = Error{};  // It may hold the memory that the next page needs.
  call.session.reserved.reset();
  call.id = id;
  co_return co_await within(call.env, deadline - call.env.now(), route.handler(call),
                            Error{Errc::unavailable, "cluster time has leapt, and time ran out"});
}

}  // namespace varde::api
