#include "shard/overview/remnants.h"

#include "shard/protocol/canvass.h"
#include "shard/shard.h"

namespace varde {
namespace {

Task<Result<Canvassed>> survey_remnants(Env& env, Replicas& replicas, const RemnantsRequest& request) {
  Canvassed answer;
  for (const GroupId id : request.shards) {
    co_await give_way(env);
    const Shard* shard = nullptr;
    replicas.for_each([&](const Group& group, const Machine* machine) {
      // One in doubt may be on an old disk.
      if (group.id() == id && group.has_applied(0)) shard = dynamic_cast<const Shard*>(machine);
    });
    if (shard == nullptr || shard->state().folding()) continue;
    answer.led.push_back(shard->ledger().keys);
    Surveyor surveyor(env);
    try {
      const Surveyor::View view = view_to_survey(request.collection, request.overlay, kLatest);
      answer.add(CO_TRY(co_await surveyor.survey(shard->state().store(), view)));
    } catch (const Damaged& damage) {
      if (Group* group = replicas.find(id)) group->report_damage(damage.what());
      answer.led.pop_back();
    }
  }
  co_return answer;
}

}  // namespace

Surveyor::View view_to_survey(CollectionId collection, const std::optional<OverlayView>& overlay,
                              Timestamp at) {
  if (!overlay) return {{live_layer(collection), kLatest}};
  return {{live_layer(collection), overlay->base},
          Surveyor::Level{edit_layer(overlay->space, collection), at},
          Surveyor::Level{image_layer(overlay->space, collection), at}};
}

void serve_remnants(Env& env, Router& router, Replicas& replicas) {
  router.serve<RemnantsRequest>(
      [&](const RemnantsRequest& request) { return survey_remnants(env, replicas, request); });
}

}  // namespace varde
