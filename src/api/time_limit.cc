#include "api/time_limit.h"

namespace varde::api {
namespace {

constexpr Duration kTimeToSend = 100ms, kTimeForBulk = 24h;

// An operator's work, whose size has no limit.
bool is_bulk(const Route& route) {
  return route.method != "GET" &&
         (route.handler == split_shards || route.path.starts_with("/cluster/backups") ||
          route.path.starts_with("/cluster/restores") || route.path == "/cluster/archive");
}

// A task in a Scope must not throw.
Reply catching(Reply work, std::exception_ptr& thrown) {
  try {
    co_return co_await work;
  } catch (...) {
    thrown = std::current_exception();
    co_return HttpResponse();
  }
}

}  // namespace

TimeLimit::TimeLimit(Call& call, Instant began) : call_(call), began_(began) {
  call.session.more_time = std::make_shared<Duration>();
}

Instant TimeLimit::end() const {
  if (route_ != nullptr && is_bulk(*route_)) return began_ + kTimeForBulk;
  return began_ + kAnswerWithin - kTimeToSend + call_.database.time_for_all_shards() +
         *call_.session.more_time;
}

Reply TimeLimit::run_out() {
  Env& env = call_.env;
  for (Instant until = began_ + kRequestTime; env.now() < until || env.now() < (until = end());)
    co_await sleep(env, until - env.now());
  if (route_ == nullptr || (route_->method == "GET" && !route_->decides_a_save))
    co_return Error{Errc::unavailable, "the request ran out of time"};
  co_return Error{Errc::outcome_unknown, "the request ran out of time, and may or may not have taken effect"};
}

Reply TimeLimit::enforce(Reply work) {
  std::exception_ptr thrown;
  Scope scope;
  const Future<Result<HttpResponse>> reply = start(call_.env, scope, catching(std::move(work), thrown));
  if (!reply.ready()) scope.spawn(detail::fulfil(run_out(), reply));
  Result<HttpResponse> result = co_await reply;
  if (thrown) std::rethrow_exception(thrown);
  co_return std::move(result);
}

}  // namespace varde::api
