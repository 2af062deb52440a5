#include "coordinator/commit/stranded.h"

#include "base/env/meter.h"
#include "coordinator/search/cells.h"
#include "shard/protocol/messages.h"

namespace varde {
namespace {

// Long enough for replicas that have restarted since they were last asked to clear themselves.
constexpr Duration kLook = 100ms;

// Whether the overdraft is taken, so that whoever finds no room has to wait.
Task<bool> is_memory_short(const Context& context) {
  constexpr size_t kMoreThanAnyBudget = size_t{1} << 60;
  MemoryAccount probe(context.reply_memory);
  co_return !co_await probe.hold(MemoryAccount::Need::input, kMoreThanAnyBudget, context.env.now());
}

// Leaves a queue that it has never joined, which changes nothing.
Task<Status> reach_leader(const Context& context, Key key, Instant deadline) {
  CO_TRY(co_await context.router.call(TurnRequest{.key = key, .leave = true}, deadline));
  co_return Done{};
}

// `suspect` gives a key that the work needs, and whose shard may have no majority.
Task<Status> watched(const Context& context, Task<Status> work,
                     FunctionRef<Task<std::optional<Key>>()> suspect) {
  Env& env = context.env;
  Scope patient;
  const Future<Status> ended = start(env, patient, std::move(work));
  const auto watch = [&]() -> Task<> {
    while (!ended.ready()) {
      std::optional<Key> key;
      if (co_await is_memory_short(context)) key = co_await suspect();
      if (key) {
        // A leader that is only slow leaves this in doubt.
        const Status tried = co_await reach_leader(context, *key, env.now() + kLook);
        if (tried.is(Errc::unavailable) && lacks_majority(context.router, *key)) ended.set(tried);
      }
      co_await sleep(env, kLook / 2);
    }
  };
  Scope watching;
  watching.spawn(watch());
  co_return co_await ended;
}

}  // namespace

bool lacks_majority(const Router& router, Key key) {
  const ShardInfo& shard = router.map().at(key).shard;
  const auto lost = std::ranges::count_if(shard.replicas, [&](HostId host) { return router.suspects(host); });
  return lost > 0 && 2 * lost >= std::ssize(shard.replicas);
}

Task<Status> await_majority(const Context& context, Key key, Instant deadline) {
  const auto suspect = [&]() -> Task<std::optional<Key>> { co_return key; };
  co_return harmless(co_await watched(context, reach_leader(context, key, deadline), suspect));
}

Task<Status> unless_stranded(const Context& context, std::vector<GridBox> areas, Task<Status> read) {
  const auto suspect = [&]() -> Task<std::optional<Key>> {
    std::optional<Key> found;
    Meter meter(context.env);
    for (size_t i = 0; i < areas.size() && !found; ++i) {
      co_await meter.pace();
      for_each_cell(context.router, areas[i], {}, [&](Key key, KeyRange /*cell*/) {
        charge(100ns);
        if (lacks_majority(context.router, key)) found = key;
        return !found;
      });
    }
    co_return found;
  };
  co_return co_await watched(context, std::move(read), suspect);
}

}  // namespace varde
