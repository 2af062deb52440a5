#include "db/wall_clocks.h"

namespace varde {
namespace {

constexpr Duration kPatience = 200ms;

Task<Result<Timestamp>> tell_time(Env& env) { co_return env.wall_clock(); }

}  // namespace

WallClocks::WallClocks(Rpc& rpc) : rpc_(rpc) {
  rpc.serve<WallClockRequest>(
      [&env = rpc.env()](HostId /*from*/, WallClockRequest /*request*/) { return tell_time(env); });
}

Task<std::optional<Duration>> WallClocks::offset_of(HostId host) const {
  if (node_of(host) == node_of(self())) co_return 0s;
  Env& env = rpc_.env();
  const Instant asked = env.now();
  const Result<Timestamp> told = co_await rpc_.call(host, WallClockRequest{}, kPatience);
  if (!told) co_return std::nullopt;
  const Duration least(raw(*told) - raw(env.wall_clock()));
  co_return std::clamp<Duration>(0s, least, least + (env.now() - asked));
}

}  // namespace varde
