#include "shard/read/stack.h"

#include "base/rules.h"

namespace varde {

void Stack::push_landed(const ShardState& state) {
  for (const auto& [landed, space] : state.unfolded()) {
    if (landed <= bottom_at_ && enforced("read-through")) push({space, kLatest, landed});
  }
}

}  // namespace varde
