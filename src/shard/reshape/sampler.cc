#include "shard/reshape/sampler.h"

#include <numeric>

#include "catalog/placement/cut_requests.h"
#include "shard/protocol/messages.h"
#include "store/cache/patient_read.h"

namespace varde {
namespace {

Task<Result<std::vector<Key>>> sample(Env& env, const std::function<const ShardState*(GroupId)>& find,
                                      catalog::SampleKeys request) {
  std::vector<Key> keys;
  const auto add = [&](const GridBox& box) {
    keys.push_back(key_of({std::midpoint(box.min_x, box.max_x), std::midpoint(box.min_y, box.max_y)}));
  };
  PatientRead patient(env, SIZE_MAX);
  for (std::optional<uint64_t> next = request.every / 2; next;) {
    co_await give_way(env);
    const ShardState* state = find(request.group);
    if (state == nullptr) co_return Error{Errc::moved};
    try {
      const size_t earlier = keys.size();
      std::optional<uint64_t> after;
      const auto look = [&] {
        state->store().open_files();
        after = state->store().sample_the_map(*next, std::max<uint64_t>(request.every, 1), add);
      };
      if (patient.attempt(state->store(), look)) {
        next = after;
      } else {
        keys.resize(earlier);
        CO_TRY(co_await patient.fetch());
      }
    } catch (const Damaged& damage) {
      co_return Error{Errc::unavailable, damage.what()};
    }
  }
  std::ranges::sort(keys);
  co_return keys;
}

}  // namespace

void serve_the_cutter(Rpc& rpc, Router& router, std::function<const ShardState*(GroupId)> find) {
  Env& env = rpc.env();
  rpc.serve<catalog::SampleKeys>(
      [&env, find = std::move(find)](HostId /*from*/, catalog::SampleKeys request) {
        return sample(env, find, request);
      });
  rpc.serve<catalog::CutAt>([&env, &router](HostId /*from*/, catalog::CutAt request) {
    return router.call(SplitRequest{request.key}, env.now() + kRequestTime);
  });
}

}  // namespace varde
