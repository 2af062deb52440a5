#include "shard/read/estimates.h"

#include "shard/protocol/estimate.h"
#include "shard/protocol/overlay.h"
#include "store/cache/patient_read.h"

namespace varde {
namespace {

Task<Result<uint64_t>> estimate(Env& env, const std::function<const ShardState*(GroupId)>& find,
                                EstimateRequest request) {
  for (PatientRead patient(env, SIZE_MAX);;) {
    const ShardState* state = find(request.group);
    if (state == nullptr) co_return Error{Errc::moved};
    try {
      uint64_t rows = 0;
      const auto look = [&] { rows = state->store().estimate(live_layer(request.collection), request.area); };
      if (patient.attempt(state->store(), look)) co_return rows;
      CO_TRY(co_await patient.fetch());
    } catch (const Damaged& damage) {
      co_return Error{Errc::unavailable, damage.what()};
    }
  }
}

}  // namespace

void serve_estimates(Env& env, Router& router, std::function<const ShardState*(GroupId)> find) {
  router.serve<EstimateRequest>([&env, find = std::move(find)](const EstimateRequest& request) {
    return estimate(env, find, request);
  });
}

}  // namespace varde
