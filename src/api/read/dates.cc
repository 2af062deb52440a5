#include "api/read/dates.h"

#include <fmt/chrono.h>

#include "api/http/first_steps.h"
#include "catalog/admin.h"

namespace varde::api {

std::string format_date(Timestamp date) {
  const auto time = std::chrono::ceil<std::chrono::microseconds>(Duration(raw(date)));
  return fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(static_cast<time_t>(time / 1s)), (time % 1s).count());
}

namespace {

constexpr Duration kTimeToAsk = 500ms;

bool names_a_date(const Call& call) {
  return std::ranges::any_of(call.parameters, [](const Call::Parameter& given) {
    return (given.name == "snapshot" || given.name == "since" || given.name == "until") &&
           !parse_timestamp(given.value) && given.value != "now";
  });
}

}  // namespace

bool depends_on_dates(const Call& call, const Route& route) {
  return route.method == "GET" && (route.handler == get_history || names_a_date(call));
}

Task<Result<Timestamp>> agreed_date(Call& call) {
  const Duration lead = CO_TRY(co_await call.catalog.await_present_lead(call.deadline()));
  co_return call.admin.clock() - lead;
}

Reply read_by_dates(Call& call, const Route& route) {
  const Instant deadline = std::min(call.deadline(), call.env.now() + kCatalogPatience);
  const Result<Duration> agreed = co_await as_a_first_step(call, call.catalog.await_present_lead(deadline));
  // If the catalogue answers and knows no lead either, the clocks disagree, which may go on for ever.
  if (!agreed && !names_a_date(call) &&
      co_await as_a_first_step(call,
                               call.catalog.refresh(std::min(call.deadline(), deadline + kTimeToAsk))) &&
      !co_await call.catalog.await_present_lead(call.env.now()))
    co_return co_await get_undated_history(call);
  const Duration lead = CO_TRY(agreed);
  Result<HttpResponse> response = co_await route.handler(call);
  // A shard's reply may have been the first news of a leap.
  if (response && CO_TRY(co_await call.catalog.await_present_lead(deadline)) != lead)
    co_return Error{Errc::unavailable, "the nodes' clocks have just been set"};
  co_return std::move(response);
}

}  // namespace varde::api
