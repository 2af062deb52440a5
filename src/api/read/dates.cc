#include "api/read/dates.h"

#include <fmt/chrono.h>

#include "api/http/first_steps.h"
#include "catalog/admin.h"

namespace varde::api {

std::string format_date(Timestamp date) {
  const auto time = std::chrono::ceil<std::chrono::microseconds>(Duration(raw(date)));
  return fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(static_cast<time_t>(time / 1s)), (time % 1s).count());
}

bool depends_on_dates(const Call& call, const Route& route) {
  const auto is_a_date = [](const Call::Parameter& given) {
    return (given.name == "snapshot" || given.name == "since" || given.name == "until") &&
           !parse_timestamp(given.value);
  };
  return route.method == "GET" &&
         (route.handler == get_history || std::ranges::any_of(call.parameters, is_a_date));
}

Task<Result<Timestamp>> agreed_date(Call& call) {
  const Duration lead = CO_TRY(co_await call.catalog.await_present_lead(call.deadline()));
  co_return call.admin.clock() - lead;
}

Reply read_by_dates(Call& call, const Route& route) {
  const Instant deadline = std::min(call.deadline(), call.env.now() + kCatalogPatience);
  const Duration lead = CO_TRY(co_await as_a_first_step(call, call.catalog.await_present_lead(deadline)));
  Result<HttpResponse> response = co_await route.handler(call);
  // A shard's reply may have been the first news of a leap.
  if (response && CO_TRY(co_await call.catalog.await_present_lead(deadline)) != lead)
    co_return Error{Errc::unavailable, "the nodes' clocks have just been set"};
  co_return std::move(response);
}

}  // namespace varde::api
