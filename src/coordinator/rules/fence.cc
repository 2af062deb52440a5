#include "coordinator/rules/fence.h"

#include "coordinator/search/canvass.h"
#include "coordinator/search/cells.h"
#include "coordinator/search/reader.h"
#include "shard/protocol/fence.h"

namespace varde {
namespace {

// Followers, readers and other threads answer beneath an earlier grant for up to this long, fence or no
// fence.
constexpr Duration kLifeOfAGrant = 250ms;

// A key each of shards on different sets of nodes, with this node and without, since any may be what is left.
std::vector<Key> keys_of_unlike_shards(const Context& context) {
  constexpr size_t kMostOfAKind = 32;
  std::array<std::set<std::set<NodeId>>, 2> kinds;
  std::vector<Key> keys;
  for (const auto& [end, cell] : context.router.map().cells()) {
    charge(20ns);
    const auto is_here = [&](HostId host) { return context.router.is_on_this_node(host); };
    auto& kind = kinds[std::ranges::any_of(cell.shard.replicas, is_here) ? 1 : 0];
    if (kind.size() == kMostOfAKind) continue;
    std::set<NodeId> nodes;
    for (const HostId host : cell.shard.replicas) nodes.insert(node_of(host));
    if (kind.insert(std::move(nodes)).second) keys.push_back(cell.keys.begin);
  }
  return keys;
}

// Gives the shards that must log the fence themselves.
Task<Canvassed> tell_every_host(const Context& context, const Definitions& definitions) {
  if (!is_worth_a_canvass(context, kEverywhere)) co_return nobody_canvassed();
  std::vector<HostId> told = context.catalog.hosts();
  const auto heard = co_await context.router.hosts().ask(HostFenceRequest{definitions}, told);
  std::erase_if(told, [&](HostId host) { return heard.silent.contains(host); });
  if (told.empty()) co_return nobody_canvassed();  // The question would take that for all.
  // A node that this host has yet to hear of joined after the change, and so knows it.
  if (heard.silent.empty()) told.clear();
  Question question;
  question.fence = {definitions.revision, std::move(told)};
  question.at = context.clock.now();  // No leader that began before the hosts were told is left out.
  co_return co_await canvass(context, std::move(question));
}

Task<Status> tell_every_shard(const Context& context, Instant deadline) {
  const FenceRequest request{0, context.catalog.view().definitions};
  if (request.definitions.revision == 0) co_return Done{};
  const Canvassed unsure = co_await tell_every_host(context, request.definitions);
  if (const auto fenced = co_await sweep(context, {kEverywhere}, request, deadline, unsure.rest); !fenced) {
    co_return fail(Errc::outcome_unknown, "not every shard has the change yet, so repeat the request: {}",
                   fenced.error().detail);
  }
  const std::vector<Tombstone>& tombstones = context.catalog.view().tombstones;
  if (tombstones.empty() || tombstones.back().fenced != kNever) co_return Done{};
  if (context.catalog.has_other_hosts()) co_await sleep(context.env, kLifeOfAGrant);
  // Whoever wants the name again confirms it, if this fails.
  std::ignore =
      co_await context.catalog.confirm_fence(request.definitions.revision, context.clock.now(), deadline);
  co_return Done{};
}

}  // namespace

Task<Status> fence_shards(const Context& context, Instant deadline) {
  while (true) {
    const Collection* unfenced = first_with_unfenced_ending(context.catalog.view());
    if (unfenced == nullptr) co_return co_await tell_every_shard(context, deadline);
    Collection was = *unfenced, wanted = was;
    CO_TRY(co_await tell_every_shard(context, deadline));
    wanted.ending = {std::max(was.ending.at, context.clock.now())};  // It has heard every shard's clock.
    Status stored = co_await context.catalog.redefine_collection(was, wanted, deadline);
    if (stored.is(Errc::stale)) stored = co_await context.catalog.refresh(deadline);
    if (!stored) co_return Error{Errc::outcome_unknown, stored.error().detail};
  }
}

Task<Result<Ending>> begin_ending(const Context& context, Instant deadline) {
  const Timestamp at = CO_TRY(harmless(co_await Reader(context, deadline).settled_time()));
  co_return Ending{at, /*fenced=*/false};
}

const Collection* first_with_unfenced_ending(const CatalogView& view) {
  charge(10ns * view.collections.size());
  for (const auto& [name, collection] : view.collections) {
    if (!collection.ending.fenced) return &collection;
  }
  return nullptr;
}

Task<Status> check_definitions_current(const Context& context, std::optional<CollectionId> collection,
                                       Instant deadline) {
  const uint64_t revision = context.catalog.view().definitions.revision;
  const Future<Status> first(context.env);
  const auto ask = [&](Key key) -> Task<> {
    const auto reply = co_await context.router.call(RevisionRequest{key, revision, collection}, deadline);
    if (!reply) co_return;
    first.set(reply->changed
                  ? Status(Error{Errc::unavailable, "this node has missed a change to a collection"})
                  : Done{});
  };
  Scope asking;
  for (const Key key : keys_of_unlike_shards(context)) asking.spawn(ask(key));
  co_return co_await within(context.env, deadline - context.env.now(), first,
                            Error{Errc::unavailable, "no shard has confirmed this node's copy of it"});
}

}  // namespace varde
