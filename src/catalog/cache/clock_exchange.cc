#include "catalog/cache/clock_exchange.h"

namespace varde::catalog {

struct CompareClocks {
  static constexpr Verb kVerb = 59;
  using Reply = ClockReading;
  ClockReading clocks;
};

namespace {

constexpr Format kExchangeFormat = 6;
// A host guesses after a second. The first round tells the replicas, and the second brings their answer.
constexpr Duration kRound = 250ms;

// The clock of a node that has yet to join, or has left, is no part of a majority.
void hear(Rpc& rpc, const CatalogState& state, HostId from, const ClockReading& clocks) {
  if (state.nodes.contains(node_of(from))) rpc.clock().hear(node_of(from), clocks);
}

Task<Result<ClockReading>> answer(Rpc& rpc, const CatalogState& state, HostId from, CompareClocks request) {
  hear(rpc, state, from, request.clocks);
  co_return rpc.clock().reading();
}

Task<> ask(Rpc& rpc, const CatalogState& state, HostId replica) {
  const Result<ClockReading> clocks =
      co_await rpc.call(replica, CompareClocks{rpc.clock().reading()}, kRound);
  if (clocks) hear(rpc, state, replica, *clocks);
}

}  // namespace

void serve_clocks(Rpc& rpc, const CatalogState& state) {
  rpc.serve<CompareClocks>(
      [&rpc, &state](HostId from, CompareClocks request) { return answer(rpc, state, from, request); });
}

Task<> ask_for_clocks(Rpc& rpc, const CatalogState& state) {
  Scope asking;
  for (;;) {
    co_await sleep(rpc.env(), kRound);
    if (rpc.clock().lead()) co_return;
    if (rpc.cluster_format() < kExchangeFormat) continue;
    for (const HostId replica : state.catalog_replicas) {
      if (replica != rpc.self()) asking.spawn(ask(rpc, state, replica));
    }
  }
}

}  // namespace varde::catalog
