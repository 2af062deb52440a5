#pragma once

#include "catalog/routing/router.h"
#include "replication/replicas.h"
#include "shard/protocol/kept.h"
#include "store/summary/survey.h"

namespace varde {

Surveyor::View view_to_survey(CollectionId collection, const std::optional<OverlayView>& overlay,
                              Timestamp at);

void serve_remnants(Env& env, Router& router, Replicas& replicas);  // See RemnantsRequest.

}  // namespace varde
