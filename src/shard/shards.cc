#include "shard/shards.h"

#include <spdlog/spdlog.h>

#include <boost/mp11/algorithm.hpp>

#include "base/promptness.h"
#include "base/rules.h"
#include "replication/restart/merges.h"
#include "replication/restart/override_names.h"
#include "shard/read/estimates.h"
#include "shard/reshape/lost_parts.h"
#include "shard/reshape/sampler.h"

namespace varde {
namespace {

constexpr Duration kTick = 500ms, kWaitForRoom = 20ms;
constexpr size_t kTicksToOutliveRequests = 24;
constexpr size_t kMostTicksOfRest = 16, kFewestWoken = 32;
// Where many shards are awake, one with little to do gets a whole tick every fourth time. An entry counts as
// one.
constexpr size_t kUpkeepOfATick = 4, kWorthATick = 4 * kUpkeepOfATick;
constexpr double kWarmLoad = 0.003;

template <class Request>
bool reads_deleted(const Request& request, const Definitions& fence) {
  if constexpr (requires { request.query.collection; }) {
    return fence.is_deleted(request.query.collection);
  } else if constexpr (requires { fence.is_deleted(request.collection); }) {
    return fence.is_deleted(request.collection);
  }
  return false;
}

bool reads_deleted(const FetchRequest& request, const Definitions& fence) {
  return std::ranges::any_of(request.wanted, [&](const FetchRequest::Wanted& one) {
    return one.row.layer.is_of_a_collection() && fence.is_deleted(one.row.layer.collection);
  });
}

bool reads_deleted(const ChangesRequest& request, const Definitions& fence) {
  return std::ranges::any_of(request.queries, [&](const Query& query) {
    return std::ranges::any_of(collections_of(query, request.alike),
                               [&](CollectionId collection) { return fence.is_deleted(collection); });
  });
}

// An overruled shard opens with the edition of the catalogue that has the tears, so none answers from one.
template <class Request>
Status check_untorn(std::span<const Tear> /*tears*/, const Request& /*request*/,
                    const typename Request::Reply& /*reply*/) {
  return Done{};
}

Status check_untorn(std::span<const Tear> tears, const SearchRequest& request, const SearchReply& reply) {
  if (request.kind != Layer::Kind::features) return Done{};
  const OverlayView view = request.overlay.value_or(OverlayView{.base = reply.at});
  if (!any_outlasts(tears, view.base)) return Done{};
  const GridBox area = Predicate::area_of(request.query);
  TRY(check_untorn(tears, {kLiveMap, request.query.collection, view.base}, area));
  return check_untorn(tears, {view.space, request.query.collection, reply.at}, area);
}

Status check_untorn(std::span<const Tear> tears, const SumsRequest& request,
                    const SumsRequest::Reply& /*reply*/) {
  if (!any_outlasts(tears, request.time.at)) return Done{};
  return check_untorn(tears, {kLiveMap, request.query.collection, request.time.at},
                      Predicate::area_of(request.query));
}

Status check_untorn(std::span<const Tear> tears, const ChangesRequest& request,
                    const ChangesRequest::Reply& /*reply*/) {
  return check_untorn(tears, request);
}

template <class Request>
bool settles_a_commit(const Request& request) {
  if constexpr (std::is_same_v<Request, VoteRequest>) return !request.part;
  return std::is_same_v<Request, FinishRequest>;
}

// What an overruled shard still serves: the steps of commits and of coordinator/backup/mender.h, and its own
// upkeep.
template <class Request>
bool goes_before_mending(const Request& request, const Catalog& catalog) {
  if (catalog.view().restoring()) return true;  // The mending waits for the restore, and so do clients.
  if constexpr (std::is_same_v<Request, FetchRequest>) return request.for_mending;
  if constexpr (std::is_same_v<Request, RestoreRequest>) return request.is_for_mending();
  return boost::mp11::mp_contains<
      std::tuple<VoteRequest, TurnRequest, ClearanceRequest, FinishRequest, OldestPreparedRequest,
                 FenceRequest, RevisionRequest, MergeOffer, AbsorbRequest, OwnerRequest, InventoryRequest,
                 SharedRowsRequest, CopiesRequest>,
      Request>::value;
}

Task<Result<PartsRequest::Reply>> parts_in(const std::map<Key, Shard*>& serving, PartsRequest request) {
  const auto shard = serving.find(request.key);
  if (shard == serving.end()) co_return Error{Errc::moved};
  const auto& prepared = shard->second->ledger().prepared;
  const auto part = prepared.find(request.txn);
  co_return part == prepared.end() ? PartsRequest::Reply() : part->second->others;
}

// On a small map the pass ends within a request's time, and the router then asks again.
template <class Reply>
Task<Result<Reply>> put_off_until_mended(Env& env, GroupId shard, std::function<bool()> is_closed) {
  constexpr Duration kPoll = 100ms;
  for (const Instant until = env.now() + kLongestAtALeader - 1s; env.now() < until;) {
    co_await sleep(env, kPoll);
    if (!is_closed()) co_return Error{Errc::moved};
  }
  co_return fail(Errc::unavailable,
                 "after an override, shard {} waits until its features have been compared with their copies: "
                 "see `varde status`",
                 shard);
}

replica::OverridesKnown overrides_in(const Catalog& catalog) {
  replica::OverridesKnown known;
  for (const auto& [name, mended] : catalog.view().history.overrides) {
    if (replica::may_have_given_up_disks(name)) known.names.insert(name);
  }
  return known;
}

Task<Result<replica::AskOverrides::Reply>> ask_for_overrides(Env& env, Catalog& catalog) {
  CO_TRY(co_await catalog.refresh(env.now() + kLongestAtALeader));
  co_return overrides_in(catalog).names;
}

// An override that gives up disks ends groups without a merge too, and the gate has its own rule for those.
Task<Result<bool>> was_ousted(Rpc& rpc, Router& router, Catalog& catalog, replica::AskWhetherOusted request) {
  if (request.first_key == 0 || !overrides_in(catalog).names.empty()) co_return false;
  const Key before = request.first_key - 1;
  const ShardInfo holder = CO_TRY(co_await router.call(OwnerRequest{before}, rpc.env().now() + 1s));
  const bool absorbed = CO_TRY(
      co_await rpc.call(holder.leader, replica::AskWhetherAbsorbed{holder.id, before, request.group}, 1s));
  co_return !absorbed;
}

}  // namespace

Shards::Shards(Rpc& rpc, Router& router, Catalog& catalog, Vitals& vitals, Quorums& quorums,
               replica::Bulletin& bulletin, StoreContext stores, std::shared_ptr<ViewBoard> views)
    : resolver_(rpc.env(), router),
      compiler_(rpc.env()),
      fence_(catalog, bulletin.newest()),
      context_{rpc, rpc.env(), rpc.clock(), router, catalog, resolver_, compiler_, fence_, standing_grants_},
      overview_(context_, quorums),
      guests_(context_, std::move(views), [this](GroupId group) { return replica_of(group); }),
      stores_(std::move(stores)),
      vitals_(vitals),
      timer_(rpc.env()),
      rest_of_round_(rpc.env()) {
  [&]<class... Requests>(std::type_identity<std::variant<Requests...>>) {
    (router.serve<Requests>([this](const Requests& request) { return dispatch(request); }), ...);
  }(std::type_identity<std::variant<
        GrantRequest, FetchRequest, StampRequest, VoteRequest, TurnRequest, ClearanceRequest, FinishRequest,
        OldestPreparedRequest, ReviewRequest, DependenciesRequest, HoldRequest, FenceRequest, ZoneHoldRequest,
        SummaryRequest, SurveyRequest, ChangesRequest, AuthorsRequest, VersionsRequest, CommitRequest,
        ArchiveRequest, RestoreRequest, SplitRequest, MergeOffer, AbsorbRequest, EditsRequest, OwnerRequest,
        InventoryRequest, SharedRowsRequest, CopiesRequest, RevisionRequest, SumsRequest>>{});
  rpc.serve<HoldingsRequest>(
      [this](HostId /*from*/, HoldingsRequest request) { return holdings(request.keys); });
  rpc.serve<replica::AskSuccessors>([this](HostId /*from*/, replica::AskSuccessors request) {
    return ask_successors(context_.env, context_.router, request);
  });
  rpc.serve<replica::AskWhetherOusted>([this](HostId /*from*/, replica::AskWhetherOusted request) {
    return was_ousted(context_.rpc, context_.router, context_.catalog, request);
  });
  rpc.serve<replica::AskOverrides>([this](HostId /*from*/, replica::AskOverrides /*request*/) {
    return ask_for_overrides(context_.env, context_.catalog);
  });
  router.serve<PartsRequest>([this](const PartsRequest& request) { return parts_in(serving_, request); });
  router.serve<SearchRequest>([this](const SearchRequest& request) { return search(request); });
  rpc.on<Granted>([this](HostId /*from*/, Granted granted) {
    if (Shard* shard = replica_of(granted.grant.group)) shard->follower()->receive(std::move(granted.grant));
  });
  serve_host_fences(router.hosts(), bulletin);
  quorums.on_beat([this](HostId peer) { standing_grants_.beside_a_ping(peer); });
  const auto state_of = [this](GroupId group) {
    const Shard* shard = replica_of(group);
    return shard != nullptr ? &shard->state() : nullptr;
  };
  serve_the_cutter(rpc, router, state_of);
  serve_estimates(rpc.env(), router, state_of);
  router.set_local_load([&vitals] { return vitals.load(); });
  router.set_local_knowledge([this](Key key) { return known_of(key); });
  if (replica::OverridesKnown known = overrides_in(catalog); !known.names.empty()) {
    known.at_start = true;
    rpc.deliver(rpc.self(), rpc.frame_of(known));
  }
  timer_.start(context_.env.random().between(0ns, kTick), [this] { tick(); });
}

Result<std::unique_ptr<Machine>> Shards::open(Group& group, const Checkpoint& checkpoint) {
  return std::make_unique<Shard>(*this, group, TRY(ShardState::restore(stores_, checkpoint)));
}

FollowerStats Shards::follower_stats() const {
  FollowerStats stats = follower_stats_;
  readers_.add_stats_to(stats);
  return stats;
}

void Shards::report_later(Shard& shard) {
  if (!std::exchange(shard.unreported_, true)) unreported_.push_back(shard.id());
}

std::vector<GroupId> Shards::take_unreported(bool all) {
  if (all) {
    for (const auto& [key, shard] : serving_) report_later(*shard);
  }
  for (const GroupId id : unreported_) {
    for (auto [each, last] = by_group_.equal_range(id); each != last; ++each)
      each->second->unreported_ = false;
  }
  return std::exchange(unreported_, {});
}

std::optional<ShardReport> Shards::report(GroupId group) const {
  const Shard* shard = replica_of(group);
  if (shard == nullptr || !shard->leader()) return std::nullopt;
  const auto serving = serving_.find(shard->ledger().keys.begin);
  if (serving == serving_.end() || serving->second != shard) return std::nullopt;
  // It is not to be moved until it has settled which keys are its own. But nobody asks for lost areas until
  // the catalogue knows of the override.
  const auto has_a_loss_to_tell = [&] {
    return shard->has_unreported_override() &&
           std::ranges::count(context_.router.lost_areas().all(), group, &LostArea::heir) > 0;
  };
  if (shard->leader()->superseded() && !has_a_loss_to_tell()) return std::nullopt;
  return shard->leader()->report();
}

void Shards::add(Shard& shard) {
  extents_.clear();
  replicas_.push_back(&shard);
  by_group_.emplace(shard.id(), &shard);
  shard.upkeep_owed_ = kWorthATick;
  wake(shard, kTicksAfterAChange);
}

void Shards::remove(Shard& shard) {
  extents_.clear();
  guests_.withdraw(shard.id());
  std::erase(replicas_, &shard);
  std::erase(awake_, &shard);
  const auto [first, last] = by_group_.equal_range(shard.id());
  by_group_.erase(std::find_if(first, last, [&](const auto& each) { return each.second == &shard; }));
}

Shard* Shards::replica_of(GroupId group) const {
  const auto found = by_group_.find(group);
  return found == by_group_.end() ? nullptr : found->second;
}

std::vector<GroupId> Shards::served() const {
  std::vector<GroupId> ids;
  ids.reserve(serving_.size());
  for (const auto& [key, shard] : serving_) ids.push_back(shard->id());
  return ids;
}

std::vector<ShardInfo> Shards::known_of(Key key) {
  if (extents_.empty()) {
    for (const Shard* shard : replicas_) extents_.push_back(shard->ledger().keys);
  }
  std::vector<ShardInfo> known;
  for (size_t index = 0; index < extents_.size(); ++index) {
    if (extents_[index].contains(key)) known.push_back(replicas_[index]->info());
  }
  return known;
}

Task<Result<HoldingsRequest::Reply>> Shards::holdings(KeyRange keys) {
  std::vector<ShardInfo> held;
  for (const Shard* shard : replicas_) {
    if (overlap(shard->ledger().keys, keys)) held.push_back(shard->info());
  }
  co_return held;
}

void Shards::changed(Shard& shard) {
  wake(shard, kTicksAfterAChange);
  shard.upkeep_owed_ = kWorthATick;
  extents_.clear();
  spdlog::debug("shard {}: keys {:x} to {:x}, epoch {}{}", shard.info().id, shard.ledger().keys.begin,
                shard.ledger().keys.end, shard.ledger().epoch, shard.ledger().frozen ? ", frozen" : "");
  context_.router.learn(shard.info());
  if (!shard.leader()) return;
  if (shard.ledger().frozen) return stop_serving(shard);
  report_later(shard);
  Shard*& serving = serving_[shard.ledger().keys.begin];
  if (!serving || serving->ledger().epoch <= shard.ledger().epoch) serving = &shard;
  context_.catalog.report_soon();
}

void Shards::stop_serving(Shard& shard) {
  report_later(shard);
  const auto found = serving_.find(shard.ledger().keys.begin);
  if (found != serving_.end() && found->second == &shard) serving_.erase(found);
}

// One slice at a time for the whole host, however many of its shards a workspace landed on.
void Shards::fold_soon() {
  if (folder_ && folder_->size() == 0) folder_->spawn(fold());
}

Task<> Shards::fold() {
  for (bool folded = true; folded || std::ranges::any_of(replicas_, &Shard::folding);) {
    const auto fetches = [](Shard* shard) { return shard->folding() && shard->fold_reads().is_fetching(); };
    if (const auto waiting = folded ? replicas_.end() : std::ranges::find_if(replicas_, fetches);
        waiting != replicas_.end()) {
      std::ignore = co_await within(context_.env, kWaitForRoom, (*waiting)->fold_reads().fetched(), Done{});
    } else {
      co_await (folded ? take_turn(context_.env, Duty::routine) : sleep(context_.env, kWaitForRoom));
    }
    const Duration before = context_.env.busy_time();
    folded = std::ranges::any_of(replicas_, &Shard::fold_some);
    // Folding fills spare time, and is no reason to take the host's shards for hot.
    vitals_.discount(context_.env.busy_time() - before);
  }
  for (Shard* shard : replicas_) shard->fold_reads().release();
}

template <class Request>
Task<Result<typename Request::Reply>> Shards::dispatch(const Request& request) {
  auto found = serving_.upper_bound(request.key);
  const bool led = found != serving_.begin() && (--found)->second->ledger().keys.contains(request.key);
  if (led) wake_for(*found->second, request.key);
  const bool serves = led && (!found->second->leader()->superseded() || settles_a_commit(request));
  if (serves && found->second->awaits_mending() && !goes_before_mending(request, context_.catalog)) {
    const GroupId id = found->second->id();
    return put_off_until_mended<typename Request::Reply>(context_.env, id, [this, id] {
      const Shard* shard = replica_of(id);
      return shard != nullptr && shard->awaits_mending();
    });
  }
  return serve(serves ? found->second->leader() : nullptr, request);
}

Task<Result<SearchReply>> Shards::search(const SearchRequest& request) {
  Shard* shard = request.replica != 0 ? replica_of(request.replica) : nullptr;
  if (const ReaderCopy* copy = shard == nullptr ? readers_.find(request.replica) : nullptr;
      copy != nullptr && copy->keys().contains(request.key))
    return serve(copy->follower(), request);
  if (shard != nullptr) {
    guests_.note_search(request.replica, request);
  } else if (std::optional<SearchReply> reply = guests_.search(request)) {
    return [](SearchReply found) -> Task<Result<SearchReply>> { co_return found; }(*std::move(reply));
  }
  // It may have split since the search began, and this host may lead the other half.
  const bool follows = shard != nullptr && !shard->leader() && !shard->ledger().frozen &&
                       shard->ledger().keys.contains(request.key);
  return follows ? serve(shard->follower(), request) : dispatch(request);
}

template <class Role, class Request>
Task<Result<typename Request::Reply>> Shards::serve(std::shared_ptr<Role> role, const Request& request) {
  if (!role) co_return Error{Errc::moved};
  try {
    Result<typename Request::Reply> reply = co_await role->serve(request);
    // Afterwards, since the rows may have gone between two slices.
    const Definitions& fence = fence_.definitions();
    if (!fence.deleted.empty() && reads_deleted(request, fence) && enforced("deleted-reads"))
      co_return collection_deleted();
    const std::vector<Tear>& tears = context_.catalog.view().history.tears;
    if (!tears.empty() && reply) CO_TRY(check_untorn(tears, request, *reply));
    if constexpr (std::same_as<Request, SearchRequest>) {
      if (reply && context_.catalog.format() >= SearchReply::kLoadFormat)
        reply->load = to_state(vitals_.load());
    }
    co_return std::move(reply);
  } catch (const Damaged& damage) {
    role->report_damage(damage);
    co_return Error{Errc::moved, "a replica found a damaged file"};
  }
}

void Shards::wake(Shard& shard, int ticks) {
  if (shard.ticks_awake_ == 0) {
    awake_.push_back(&shard);
    // Or a rush would be averaged over the whole rest.
    if (shard.leader()) shard.leader()->demand().tick(context_.env.now() - kTick);
  }
  shard.ticks_awake_ = std::max(shard.ticks_awake_, ticks);
}

void Shards::wake_for(Shard& shard, Key asked) {
  // It may have been superseded while it rested.
  if (shard.ticks_awake_ == 0 && context_.router.map().at(asked).shard.id != shard.id())
    shard.tick(long_ago_);
  wake(shard, kTicksAfterARequest);
}

void Shards::tick() {
  timer_.start(kTick, [this] { tick(); });
  ticks_.push_back(context_.clock.now());
  if (ticks_.size() > kTicksToOutliveRequests) {
    long_ago_ = ticks_.front();
    ticks_.pop_front();
  }
  const size_t woken =
      std::min(replicas_.size(), std::max(kFewestWoken, replicas_.size() / kMostTicksOfRest));
  for (size_t i = 0; i < woken; ++i)
    wake(*replicas_[next_to_wake_ = (next_to_wake_ + 1) % replicas_.size()], 1);
  measure_load();
  feeder_.tick();
  readers_.tick();
  if (const replica::OverridesKnown known = overrides_in(context_.catalog); !known.names.empty())
    context_.rpc.deliver(context_.rpc.self(), context_.rpc.frame_of(known));
  tick_shards();
}

// A round that the next tick overtakes goes on where it was, so that no shard is left out.
void Shards::tick_shards() {
  for (Meter meter(context_.env); next_to_tick_ < awake_.size();) {
    if (meter.spent()) return rest_of_round_.start(1ms, [this] { tick_shards(); });
    Shard& shard = *awake_[next_to_tick_];
    const bool is_warm = shard.leader() && shard.leader()->demand().load() > kWarmLoad;
    shard.upkeep_owed_ += kUpkeepOfATick;
    if (awake_.size() <= kFewestWoken || is_warm || shard.upkeep_owed_ >= kWorthATick ||
        (shard.ticks_awake_ == 1 && shard.may_rest())) {
      charge(10us);
      shard.upkeep_owed_ = 0;
      shard.tick(long_ago_);
      if (shard.leader()) report_later(shard);
    } else {
      charge(shard.leader() ? 3us : 0us);
      shard.tick_leader(long_ago_);
    }
    if (shard.ticks_awake_ > 1 || shard.may_rest()) --shard.ticks_awake_;
    if (shard.ticks_awake_ > 0) {
      ++next_to_tick_;
    } else {
      awake_[next_to_tick_] = awake_.back();
      awake_.pop_back();
    }
  }
  next_to_tick_ = 0;
  rest_of_round_.cancel();
}

void Shards::measure_load() {
  Duration work{};
  double estimate = 0;
  auto led = awake_ | std::views::filter([](const Shard* shard) { return shard->leader() != nullptr; });
  for (const Shard* shard : led) {
    Demand& demand = shard->leader()->demand();
    work += demand.tick(context_.env.now());
    estimate += demand.estimate();
  }
  HostLoad host =
      shares_.follow(vitals_.busy(), work * 1.0 / kTick, estimate, kTick, context_.catalog.cluster_load());
  host.alone = !context_.catalog.has_other_hosts();
  HostReport report = shares_.report(vitals_.lag());
  report.overhead = vitals_.load() - vitals_.busy();
  report.sated = vitals_.is_sated();
  context_.catalog.report(report);
  for (const Shard* shard : led) shard->leader()->demand().calibrate(host);
}

}  // namespace varde
