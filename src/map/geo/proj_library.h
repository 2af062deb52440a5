// PROJ's objects, for this folder only. Each belongs to the thread that made it.
#pragma once

#include <proj.h>

#include <cmath>
#include <memory>

#include "map/geo/geometry.h"

namespace varde::proj {

template <class T, auto destroy>
using Owned = std::unique_ptr<T, std::integral_constant<decltype(destroy), destroy>>;
using Handle = Owned<PJ, proj_destroy>;

inline PJ_CONTEXT* context() {
  thread_local const auto of_this_thread = [] {
    Owned<PJ_CONTEXT, proj_context_destroy> made(proj_context_create());
    proj_log_level(made.get(), PJ_LOG_NONE);
    proj_context_set_enable_network(made.get(), 0);
    return made;
  }();
  return of_this_thread.get();
}

inline std::optional<Vertex> transform(const Handle& operation, PJ_DIRECTION direction,
                                       std::optional<Vertex> from) {
  if (!from) return std::nullopt;
  const PJ_XY to = proj_trans(operation.get(), direction, proj_coord(from->x, from->y, 0, HUGE_VAL)).xy;
  if (!std::isfinite(to.x) || !std::isfinite(to.y)) return std::nullopt;
  return Vertex{to.x, to.y, from->z};
}

}  // namespace varde::proj
