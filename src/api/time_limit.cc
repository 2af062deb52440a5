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

// Awaits the work directly, so that its reply takes no further turn of the loop. Whoever cancels the work
// must resume the waiter, which then gets nothing.
struct Cancellable {
  std::optional<Reply> work;
  std::coroutine_handle<> waiter;

  [[nodiscard]] bool await_ready() const { return !work; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
    return work->await_suspend(waiter = caller);
  }
  std::optional<Result<HttpResponse>> await_resume() {
    if (!work) return std::nullopt;
    return work->await_resume();
  }
};

}  // namespace

TimeLimit::TimeLimit(Call& call, Instant began) : call_(call), began_(began) {
  call.session.more_time = std::make_shared<Duration>();
}

Instant TimeLimit::end() const {
  if (route_ != nullptr && is_bulk(*route_)) return began_ + kTimeForBulk;
  return began_ + kAnswerWithin - kTimeToSend + call_.database.time_for_all_shards() +
         *call_.session.more_time;
}

Error TimeLimit::error() const {
  if (route_ == nullptr || (route_->method == "GET" && !route_->decides_a_save))
    return {Errc::unavailable, "the request ran out of time"};
  return {Errc::outcome_unknown, "the request ran out of time, and may or may not have taken effect"};
}

Reply TimeLimit::enforce(Reply work) {
  Env& env = call_.env;
  Cancellable running{std::move(work)};
  Timer timer(env);
  const auto look = [&](const auto& again) -> void {
    if (const Duration left = end() - env.now(); left > 0s)
      return timer.start(left, [&again] { again(again); });
    effort.at_resumption = effort.total;
    running.work.reset();
    running.waiter.resume();
  };
  timer.start(std::max<Duration>(began_ + kAnswerWithin - kTimeToSend - env.now(), 0s),
              [&look] { look(look); });
  std::optional<Result<HttpResponse>> reply = co_await running;
  if (!reply) co_return error();
  co_return *std::move(reply);
}

}  // namespace varde::api
