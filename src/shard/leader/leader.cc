// A leader's start, and what it tells its parts and the catalogue.
#include "shard/leader/leader.h"

#include <boost/mp11/algorithm.hpp>

namespace varde {
namespace {

// Whether it leaves the shard's keys as they are, and what the live map was at any time that has been read.
bool leaves_the_past_alone(const Command& any) {
  using namespace command;
  const auto is_one = []<class Kind>(const Kind& /*command*/) {
    return boost::mp11::mp_contains<std::tuple<Accept, Refuse, Finish, Forget, RaiseCeiling, LowerCeiling,
                                               DropWorkspaces, SetHold, Decline, Fence>,
                                    Kind>::value;
  };
  return std::visit(is_one, any);
}

}  // namespace

Leader::Leader(ShardContext context, Group& group, ShardState& state)
    : rpc_(context.rpc),
      env_(context.env),
      clock_(context.clock),
      catalog_(context.catalog),
      resolver_(context.resolver),
      compiler_(context.compiler),
      fence_(context.fence),
      group_(group),
      state_(state),
      tenure_(env_, clock_, catalog_, group, state),
      concurrency_(state, clock_, tenure_.waiters(), env_.now()),
      demand_(env_.now()),
      reshaper_({rpc_, context.router, catalog_, group, state, tenure_, concurrency_, demand_}),
      popularity_(context.router.popularity()),
      standing_grants_(context.standing_grants) {}

void Leader::applied(const Command& command) {
  tenure_.applied(command);
  if (const auto* accept = std::get_if<command::Accept>(&command))
    tenure_.waiters().wake({Awaited::Kind::vote, accept->txn.nonce});
  if (const auto* refuse = std::get_if<command::Refuse>(&command))
    tenure_.waiters().wake({Awaited::Kind::vote, refuse->vote.txn.nonce});
  if (!leaves_the_past_alone(command)) kept_sums_.drop_all();
  concurrency_.applied(command);
  reshaper_.applied(command);
}

ShardReport Leader::report() const {
  const StoreStats stats = state_.store().stats();
  return {.info = describe_shard(group_, ledger()),
          .features = stats.features,
          .old_versions = stats.old_versions,
          .bytes = stats.live_bytes,
          .history_bytes = stats.history_bytes,
          .prepared = static_cast<uint32_t>(ledger().prepared.size()),
          .load = demand_.load(),
          .cleaned_horizon = state_.store().swept_horizon(),
          .dead_bytes = stats.dead_bytes,
          .lost = ledger().lost};
}

}  // namespace varde
