#include "shard/reshape/reshaper.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "catalog/placement/grain.h"
#include "replication/restart/override_plan.h"
#include "replication/restart/rivals.h"
#include "shard/reshape/lost_parts.h"

namespace varde {
namespace {

constexpr double kColdLoad = 0.005;
constexpr uint64_t kSmallestHotShard = 1000;  // Features. Below this, most searches would cross shards.
constexpr Duration kDrainPatience = 50ms, kHotDrainPatience = 300ms, kLostDrainPatience = 2s;
constexpr Duration kHandoverPause = 500ms, kNeighbourPause = 2s;

constexpr uint64_t kLargestMerge = 8 << 20;

Error busy() { return {Errc::moved, "it is busy with other commits"}; }

// In bytes. A merge stops its hosts for about 10 ms a megabyte, so a large one waits until they are quiet.
uint64_t largest_merge(const Demand& demand) {
  constexpr double kQuietHost = 0.05;
  return demand.host_load() < kQuietHost ? kLargestMerge : 256 << 10;
}

// A merge sends its rows plain, and files may hold them in a twentieth of that.
bool is_within_when_plain(const Store& store, uint64_t most_bytes) {
  uint64_t bytes = 0;
  for (const auto& [layer, info] : store.layers()) {
    store.scan(layer, info.bounds, {}, {}, [&](const Version& version) {
      return (bytes += version.feature.bytes().size()) <= most_bytes;
    });
    if (bytes > most_bytes) return false;
  }
  return true;
}

// In features. Where places are cut in advance, a merge must not make a shard that would be cut again.
uint64_t largest_merged(const Env& env, const Catalog& catalog) {
  const uint64_t half = catalog.view().settings.shard_features / 2;
  return catalog.breadth() > 1 ? std::min(half, grain::kFinest / env.thinning()) : half;
}

// A large cluster may be cut long before its load arrives.
Duration merge_delay(const Catalog& catalog) {
  return catalog.view().settings.recent_window / 5 * static_cast<int64_t>(1 + catalog.breadth() / 4);
}

// Workspaces and chosen ids lie evenly off the map, so a large cluster keeps that cut into equal pieces.
Key off_map_stride(const Catalog& catalog) {
  return kOffMap / std::bit_floor(catalog.breadth() < 8 ? 1 : catalog.breadth() / 2);
}

// A workspace's features count before they land, so that its shards split while that is cheap.
uint64_t features_in(const StoreStats& stats) { return stats.features + stats.drafted; }

// A huge commit that is refused or cut off leaves its staged rows for a while, and each repeat stages them
// anew. So only the largest lot counts. If several do land, the shard splits then.
uint64_t features_to_hold(const Store& store) {
  std::map<WorkspaceId, uint64_t> staged;
  for (const auto& [layer, info] : store.layers()) {
    if (is_staging(layer.space) && layer.kind == Layer::Kind::features) staged[layer.space] += info.rows;
  }
  uint64_t all = 0, largest = 0;
  for (const auto& [space, rows] : staged) {
    all += rows;
    largest = std::max(largest, rows);
  }
  return features_in(store.stats()) - all + largest;
}

// No ledger says when keys were lost, so the catalogue must know before any shard answers for them again.
Task<Status> record_loss(Rpc& rpc, Catalog& catalog, KeyRange keys) {
  std::vector<Tear> tears;
  for (const auto& [name, collection] : catalog.view().collections)
    tears.push_back(tear_of_lost_keys(collection.id, keys, rpc.clock().now()));
  for (const auto& [id, shelved] : catalog.view().shelved)
    tears.push_back(tear_of_lost_keys(id, keys, rpc.clock().now()));
  co_return co_await catalog.confirm_mended({}, std::move(tears), rpc.env().now() + 5s);
}

}  // namespace

Reshaper::Reshaper(Context context)
    : rpc_(context.rpc),
      env_(context.rpc.env()),
      router_(context.router),
      catalog_(context.catalog),
      group_(context.group),
      state_(context.state),
      tenure_(context.tenure),
      concurrency_(context.concurrency),
      demand_(context.demand),
      may_have_lost_epochs_(!group_.overrides().empty() ||
                            group_.members().version > ledger().epoch + replica::kLostVersions / 2),
      merge_backoff_(merge_delay(catalog_)),
      next_merge_(env_.now() + merge_backoff_) {
  if (ledger().frozen) tenure_.spawn(hand_to_neighbour());
  look_for_successors();
}

void Reshaper::applied(const Command& command) {
  if (std::holds_alternative<command::Freeze>(command)) tenure_.spawn(hand_to_neighbour());
  if (superseded_) look_for_successors();
}

void Reshaper::look_for_successors() {
  superseded_ =
      !ledger().frozen && !successors_of({group_.id(), ledger().keys, ledger().epoch}, router_.map()).empty();
  if (!superseded_ && !watching_) lost_area_.reset();
}

bool Reshaper::awaits_acceptance(const command::Reclaim& reclaim) {
  const KeyRange keys{key_after(ledger().keys), reclaim.end};
  if (!lost_area_ || lost_area_->keys != keys) {
    spdlog::error("no disk has the keys from {:x} to {:x}: see `varde status`", keys.begin, keys.end);
    lost_area_ = router_.lost_areas().add({group_.id(), keys});
  }
  return !lost_area_->accepted;
}

Task<> Reshaper::answer_successors() {
  answering_ = true;
  const ShardInfo shard = describe_shard(group_, ledger());
  // A leader that has been deposed has successors too.
  const bool has_every_fork = !may_have_lost_epochs_ && group_.overrides().empty();
  AnswerToSuccessors found;
  if (co_await tenure_.await(group_.confirm()))
    found = co_await answer_to_successors(rpc_, router_, catalog_, shard, has_every_fork);
  if (!found.strays.empty() && co_await tenure_.await(group_.confirm()) && is_still(shard)) {
    for (const auto& [host, stray] : found.strays)
      std::ignore = co_await rpc_.call(host, replica::Disown{stray}, 1s);
  }
  std::optional<Command>& answer = found.command;
  // What it cuts off will never have a leader, and so passes no gate of its own.
  if (has_every_fork && answer && std::holds_alternative<command::Split>(*answer)) {
    const Result<bool> is_kept = co_await rpc_.call(rpc_.self(), replica::YieldToRivals{shard.id}, 1s);
    if (!is_kept || !*is_kept) answer.reset();
  }
  if (answer && is_still(shard)) {
    const auto* reclaim = std::get_if<command::Reclaim>(&*answer);
    if (reclaim == nullptr) {
      command::Split split = split_command(std::get<command::Split>(*answer).at);
      split.keeps_epoch = true;
      answer = split;
    }
    if (reclaim != nullptr && reclaim->end == shard.keys.end) {
      std::ignore = co_await raise_epoch(*reclaim);
    } else if (reclaim == nullptr) {
      std::ignore = co_await reshape({*answer}, kHotDrainPatience);
    } else {
      co_await take_on(shard, *reclaim);
    }
  }
  answering_ = false;
}

Task<> Reshaper::take_on(ShardInfo shard, command::Reclaim lost) {
  if (awaits_acceptance(lost)) co_return;
  const KeyRange keys{key_after(shard.keys), lost.end};
  const Status recorded = co_await record_loss(rpc_, catalog_, keys);
  if (!recorded || !is_still(shard)) co_return;
  tenure_.spawn(finish_parts_that_await(keys, env_, router_, ledger()));
  std::vector<Command> commands{lost};
  if (keys.begin == 0 || keys.begin == kOffMap)
    commands = {command::Split{.child = new_group_id(env_.random()), .lost = {{keys, lost.epoch}}}};
  std::ignore = co_await reshape(std::move(commands), kLostDrainPatience);
}

// The mending needs every shard, so one that was lost whole would keep all the overruled ones closed.
Task<> Reshaper::watch_neighbour() {
  watching_ = true;
  co_await sleep(env_, kNeighbourPause);  // Most mendings are over by then.
  while (!superseded_ && !catalog_.view().history.unmended().empty()) {
    const ShardInfo shard = describe_shard(group_, ledger());
    const std::optional<command::Reclaim> lost = co_await answer_to_neighbour(rpc_, router_, catalog_, shard);
    if (superseded_) break;
    if (lost && is_still(shard)) {
      co_await take_on(shard, *lost);
    } else {
      lost_area_.reset();
    }
    co_await sleep(env_, lost ? 100ms : kNeighbourPause);
  }
  watching_ = false;
}

// A successor on a host that is still silent is outranked too. The shard has been taking commits since its
// mending, and the override accepted only the loss of older ones.
Task<> Reshaper::outrank_lost_epochs() {
  answering_ = true;
  const ShardInfo shard = describe_shard(group_, ledger());
  co_await find_successors(rpc_, router_, catalog_, shard);
  look_for_successors();
  if (!superseded_ && is_still(shard) &&
      co_await raise_epoch(
          {epoch_beyond(std::max(shard.epoch, group_.members().version), env_.random()), shard.keys.end}))
    may_have_lost_epochs_ = false;
  answering_ = false;
}

bool Reshaper::is_still(const ShardInfo& shard) const {
  return tenure_.serving() && !ledger().frozen && ledger().epoch == shard.epoch &&
         ledger().keys == shard.keys;
}

// Its prepared parts cannot drain, since they may wait for a shard that has yet to do the same.
Future<Status> Reshaper::raise_epoch(const command::Reclaim& same_keys) {
  return group_.propose(tenure_.entry_for(same_keys), /*urgent=*/true);
}

Task<Result<ShardInfo>> Reshaper::serve(const OwnerRequest& request) {
  CO_TRY(co_await tenure_.await(group_.confirm()));
  CO_TRY(tenure_.owns(request.key));
  co_return describe_shard(group_, ledger());
}

void Reshaper::consider() {
  if (!tenure_.serving() || answering_) return;
  look_for_successors();
  if (superseded_) return tenure_.spawn(answer_successors());
  if (!watching_ && !catalog_.view().history.unmended().empty()) tenure_.spawn(watch_neighbour());
  // A split now could take the epoch of a lost one, and no route would give way to the other.
  may_have_lost_epochs_ |= !group_.overrides().empty();
  const auto is_mended = [&mended = catalog_.view().history.overrides](uint64_t name) {
    return mended.contains(name) && mended.at(name);
  };
  if (!std::ranges::all_of(group_.overrides(), is_mended)) return;
  if (may_have_lost_epochs_ && !ledger().frozen) return tenure_.spawn(outrank_lost_epochs());
  const Settings& settings = catalog_.view().settings;
  const StoreStats stats = state_.store().stats();
  const uint64_t features =
      features_in(stats) > settings.shard_features ? features_to_hold(state_.store()) : features_in(stats);
  const uint64_t rows = stats.rows * env_.thinning();
  const bool large = features > settings.shard_features || stats.live_bytes > settings.shard_bytes;
  // Pieces make work of their own, just when there is least time for it. So where places are spread already,
  // it must be more than a host's share. Where every host can search the shard, pieces spread only commits.
  const auto stands_out = [&] {
    const bool above_its_share = demand_.load() > catalog_.cluster_load().mean;
    if (catalog_.hosts().size() <= group_.members().voters.size())
      return above_its_share && demand_.load_of_commits() > 2 * kHotLoad;
    return above_its_share || catalog_.breadth() == 1;
  };
  const bool hot = demand_.pieces(rows) > 1 && rows > kSmallestHotShard && stands_out();
  const bool small = features_in(stats) <= largest_merged(env_, catalog_) / 4 &&
                     stats.live_bytes + stats.history_bytes <= largest_merge(demand_) / env_.thinning() &&
                     demand_.load() < kColdLoad;
  const Key begin = ledger().keys.begin;

  const Key stride = off_map_stride(catalog_), width = ledger().keys.end - begin;

  if (begin >= kOffMap && width > stride && env_.now() >= next_split_) {
    next_split_ = env_.now() + 1s;
    tenure_.spawn(split({roundest_key(begin + 1, ledger().keys.end - 1)}, /*hot=*/false));
  } else if ((large || hot) && env_.now() >= next_split_) {
    std::vector<Key> cuts;
    const auto choose = [&] {
      if (hot)
        cuts = choose_cuts(state_.store(), ledger().keys, demand_.recent_keys(), demand_.pieces(rows),
                           kSmallestHotShard / env_.thinning());
      const size_t pieces = features > settings.shard_features * 3 / 2 ? 4 : 2;
      if (large && cuts.empty()) cuts = choose_cuts(state_.store(), ledger().keys, {}, pieces, 0);
    };
    if (!sample_reads_.has_at_hand(state_.store(), choose)) return tenure_.spawn(consider_once_fetched());
    sample_reads_.release();
    if (!cuts.empty()) {
      tenure_.spawn(split(std::move(cuts), hot));
    } else {
      next_split_ = env_.now() + 3s;
    }
  } else if (!small) {
    merge_backoff_ = merge_delay(catalog_);
    next_merge_ = env_.now() + merge_backoff_;
  } else if (env_.now() >= next_merge_ && begin != 0 && (begin < kOffMap || begin % stride != 0)) {
    merge_backoff_ = std::min<Duration>(2 * merge_backoff_, 1h);
    next_merge_ = env_.now() + env_.random().between(merge_backoff_ / 2, merge_backoff_);
    tenure_.spawn(offer_merge());
  }
}

Task<> Reshaper::consider_once_fetched() {
  if (std::exchange(awaits_sample_, true)) co_return;
  const Status fetched = co_await next_slice(env_, sample_reads_);
  awaits_sample_ = false;
  if (fetched) consider();
  if (!awaits_sample_) sample_reads_.release();
}

// Stops voting, waits for prepared parts to finish, and replicates changes of extent.
Task<Status> Reshaper::reshape(std::vector<Command> commands, Duration patience) {
  // Reads would wait for a change that cannot commit.
  if (!tenure_.serving() || group_.is_out_of_disk()) co_return busy();
  tenure_.enter(Phase::draining);
  const Instant deadline = env_.now() + patience;
  while (!concurrency_.drained() && env_.now() < deadline) {
    co_await tenure_.waiters().wait(kProgress, deadline);
    if (tenure_.phase() != Phase::draining) co_return busy();  // A handover goes first.
  }
  Status status = busy();
  if (concurrency_.drained()) status = co_await change(commands);
  tenure_.enter(Phase::serving);
  co_return status;
}

Task<Status> Reshaper::change(const std::vector<Command>& commands) {
  VARDE_CHECK(ledger().prepared.empty());
  tenure_.enter(Phase::changing);
  Status status = busy();
  if (!tenure_.lower_ceiling()) co_return status;
  std::vector<Future<Status>> changes;
  changes.reserve(commands.size());
  for (const Command& command : commands) {
    changes.push_back(std::holds_alternative<command::Split>(command)
                          ? group_.propose_fork(tenure_.entry_for(command))
                          : group_.propose(tenure_.entry_for(command), /*urgent=*/true));
  }
  // However long it takes: votes must not resume while a change may still be applied.
  for (const Future<Status>& change : changes) status = co_await change;
  co_return status;
}

Task<Status> Reshaper::request_reshape(Command command) {
  std::vector<Command> commands;
  commands.push_back(std::move(command));
  return tenure_.finish_anyway(reshape(std::move(commands), kDrainPatience));
}

Task<> Reshaper::split(std::vector<Key> cuts, bool hot) {
  std::vector<Command> commands;
  commands.reserve(cuts.size());
  for (const Key at : cuts) commands.emplace_back(split_command(at));
  if (co_await reshape(std::move(commands), hot ? kHotDrainPatience : kDrainPatience)) {
    demand_.divide(cuts.size() + 1);
    consider();
  }
}

command::Split Reshaper::split_command(Key at) {
  return {at, new_group_id(env_.random()), catalog_.view().settings.copy_bytes};
}

Task<Status> Reshaper::serve(const SplitRequest& request) {
  if (request.key == ledger().keys.begin) co_return Done{};
  if (may_have_lost_epochs_) co_return busy();
  next_merge_ = std::max(next_merge_, env_.now() + merge_backoff_);
  co_return co_await request_reshape(split_command(request.key));
}

// See coordinator/backup/mender.h. The catalogue hears of an override only later.
bool Reshaper::awaits_mending() const {
  return !group_.overrides().empty() || !catalog_.view().history.uncompared().empty();
}

Task<> Reshaper::offer_merge() {
  // A restore cuts and spreads its shards first, and may come to fill them only an hour later.
  if (awaits_mending() || catalog_.view().restoring()) co_return;
  const StoreStats stats = state_.store().stats();
  const uint64_t epoch = ledger().epoch;
  const MergeOffer offer{ledger().keys.begin - 1, features_in(stats), stats.live_bytes};
  const Result<bool> welcome = co_await router_.call(offer, env_.now() + 1s);
  const auto may_freeze = [&] {
    const StoreStats now = state_.store().stats();
    return ledger().epoch == epoch && concurrency_.pending().empty() && !group_.has_dependants() &&
           now.live_bytes + now.history_bytes <= largest_merge(demand_);
  };
  bool is_small = false;
  const auto weigh = [&] { is_small = may_freeze() && is_within_when_plain(state_.store(), kLargestMerge); };
  for (PatientRead reads(env_); welcome && *welcome && !reads.has_at_hand(state_.store(), weigh);) {
    if (!co_await next_slice(env_, reads)) co_return;
  }
  if (is_small) {
    std::ignore = co_await reshape({command::Freeze{}}, kDrainPatience);
  }
}

Task<Result<bool>> Reshaper::serve(const MergeOffer& offer) {
  CO_TRY(co_await tenure_.await(group_.confirm()));
  CO_TRY(tenure_.owns(offer.key));
  if (awaits_mending() || group_.is_out_of_disk()) co_return false;
  const Settings& settings = catalog_.view().settings;
  const StoreStats stats = state_.store().stats();
  co_return concurrency_.pending().empty() && demand_.load() < kHotLoad / 4 &&
      offer.bytes <= largest_merge(demand_) &&
      features_in(stats) + offer.features <= largest_merged(env_, catalog_) &&
      stats.live_bytes + offer.bytes <= settings.shard_bytes / 2;
}

Task<> Reshaper::hand_to_neighbour() {
  co_await sleep(env_, 0ns);  // Out of the call that applied the freeze.
  Bytes rows;
  for (PatientRead reads(env_); !reads.has_at_hand(state_.store(), [&] { rows = state_.store().dump(); });)
    std::ignore = co_await next_slice(env_, reads);
  const AbsorbRequest request{ledger().keys.begin - 1, group_.id(), ledger().epoch, encode(ledger()),
                              std::move(rows)};
  while (true) {
    const Result<ShardInfo> heir = co_await router_.call(request, env_.now() + 10s);
    if (heir) {
      router_.learn(*heir);
      // Until this node has the merge, an override may lose it, and it must then be made again.
      if (co_await is_replaced(rpc_, router_, describe_shard(group_, ledger()), /*dismissed=*/false)) {
        group_.dissolve();
        group_.leave();
        co_return;
      }
    }
    if (heir.is(Errc::conflict) && co_await tenure_.replicate(command::Thaw{request.epoch})) co_return;
    co_await sleep(env_, 100ms);
  }
}

Task<Result<ShardInfo>> Reshaper::serve(const AbsorbRequest& request) {
  const auto absorbed = [&] { return ledger().absorbed.contains(request.frozen); };
  const auto beside = [&] { return request.key + 1 == ledger().keys.end; };
  const auto declined = [&] { return beside() && request.epoch <= ledger().declined_epoch; };
  if (!absorbed() && beside() && !declined()) {
    Status taken = busy();
    if (!awaits_mending()) {
      taken = co_await request_reshape(
          command::Absorb{request.key, request.frozen, request.epoch, request.ledger, request.rows, true});
    }
    CO_TRY(tenure_.owns(request.key));
    // A part that is prepared here may be waiting for a vote of the frozen shard, which gives none.
    if (!taken) CO_TRY(co_await tenure_.replicate(command::Decline{request.key, request.epoch}));
  }
  if (absorbed()) co_return describe_shard(group_, ledger());
  co_return Error{declined() ? Errc::conflict : Errc::moved, "it is busy, or not the neighbour"};
}

Task<> Reshaper::prepare_handover() {
  const Instant deadline = env_.now() + kHandoverPause;
  while (tenure_.phase() == Phase::changing && co_await tenure_.waiters().wait(kProgress, deadline)) {
  }
  // A change that is still under way has lowered the ceiling already.
  if (tenure_.phase() == Phase::changing || tenure_.phase() == Phase::resigned) co_return;
  handover_ends_ = env_.now() + kHandoverPause;
  if (tenure_.phase() != Phase::handing_over) {
    tenure_.enter(Phase::handing_over);
    tenure_.spawn(resume_unless_relieved());
  }
  if (!tenure_.lower_ceiling()) co_return;
  while (tenure_.phase() == Phase::handing_over && tenure_.lowering_ceiling())
    co_await tenure_.waiters().wait(kProgress, env_.now() + kHandoverPause);
}

Task<> Reshaper::resume_unless_relieved() {
  while (env_.now() < handover_ends_) co_await sleep(env_, handover_ends_ - env_.now());
  tenure_.enter(Phase::serving);
}

}  // namespace varde
