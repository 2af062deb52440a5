#include "catalog/leader/controller.h"

#include "base/codec.h"
#include "base/hash.h"
#include "base/too_old.h"
#include "catalog/cache/clock_terms.h"
#include "catalog/leader/departures.h"

namespace varde::catalog {
namespace {

constexpr Duration kWatchPeriod = 500ms;
constexpr Duration kLongestTick = 10s;
constexpr size_t kShardsPerCommand = 4096, kDismissalsPerRound = 32;
constexpr size_t kMostDirectHosts = 128;  // So few cost the leader little, and relays would only add delay.

// Work that grows with the cluster is done less often in a large one, so that its share of the core is flat.
Duration batching_time(const CatalogState& state) {
  return 10ms + static_cast<int64_t>(state.shards.cells().size() + state.nodes.size()) * 20us;
}

Duration tick_period(const CatalogState& state) {
  return std::min(kLongestTick, state.view.settings.recent_window / 5);
}

// Clocks that a new leader finds set back were so at any moment since its predecessors have `watched`.
// One that has just started may have nothing but the span since the last tick to doubt.
Era after_an_outage(Era era, const Era& last, Timestamp watched, ClusterClock::Leap leap) {
  const Duration harmless = leap.at_start && leap.to > watched ? 2 * kLongestTick : 0s;
  if (era.after == era.from && era.lead > last.lead && watched > last.from && watched + harmless < era.from)
    era.after = watched;
  return era;
}

bool describes(const NodeInfo& known, const NodeInfo& heard) {
  return std::tie(known.url, known.peer_address, known.zone, known.lanes, known.certificate, known.release) ==
         std::tie(heard.url, heard.peer_address, heard.zone, heard.lanes, heard.certificate, heard.release);
}

}  // namespace

Controller::Controller(Rpc& rpc, Group& group, const Editions& editions, Propose propose)
    : rpc_(rpc),
      env_(rpc.env()),
      group_(group),
      editions_(editions),
      state_(editions.state()),
      propose_(std::move(propose)),
      dispatcher_(rpc, group, state_, census_),
      slowest_clock_(state_, env_.now()),
      observed_(env_),
      disturbed_(env_),
      alarmed_(env_) {
  set_clock_by(state_, rpc_.clock());  // This host's cached catalogue may be older.
  scope_.spawn(log_observations());
  scope_.spawn(keep_time());
  scope_.spawn(place_replicas());
}

Result<Heartbeat::Reply> Controller::record(HostId from, Heartbeat& heartbeat) {
  if (heartbeat.cluster != 0 && heartbeat.cluster != cluster_digest(state_.view)) {
    return fail(Errc::forbidden, "node {} has the data of another cluster", node_of(from));
  }
  if (const Format known = heartbeat.node.release.format; known < state_.view.format)
    return Error{Errc::forbidden, needs_newer("the cluster", state_.view.format, known)};
  if (heartbeat.clocks) rpc_.clock().hear(node_of(from), *heartbeat.clocks);
  slowest_clock_.hear(from, heartbeat.clock, env_.now());
  if (census_.hear(from, heartbeat, env_.now())) look_again();
  if (census_.in_distress(from)) {
    distress_ = true;
    alarmed_.notify();
  }
  const auto known = state_.nodes.find(node_of(from));
  // One start without TLS is no renewal, which would revoke the node's certificate.
  if (known != state_.nodes.end() && heartbeat.node.certificate == 0)
    heartbeat.node.certificate = known->second.certificate;
  if ((known == state_.nodes.end() || !describes(known->second, heartbeat.node)) &&
      !state_.view.barred.covers(node_of(from), heartbeat.node.certificate)) {
    new_nodes_[node_of(from)] = std::move(heartbeat.node);
  }
  for (const LedShard& led : heartbeat.shards) {
    const ShardInfo& newest = census_.shard(led.report.info.id)->last.report.info;
    if (state_.shards.is_news(newest)) new_shards_[newest.id] = newest;
    new_overrides_.insert(led.report.overrides.begin(), led.report.overrides.end());
  }
  if (!new_nodes_.empty() || !new_shards_.empty()) observed_.notify();

  Heartbeat::Reply reply{.term = group_.term() + (roll_calls_ << 32),
                         .period = census_.heartbeat_period(),
                         .rest = census_.longest_rest(),
                         .load = census_.load()};
  if (heartbeat.clocks) reply.clocks = rpc_.clock().reading();
  reply.clocks_of_a_majority = reply.clocks && rpc_.clock().hears_a_majority();
  if (census_.hosts().size() > kMostDirectHosts && from != rpc_.self())
    reply.parent = census_.relay_for(from);
  reply.relay = reply.parent;
  return reply;
}

Branch::Reply Controller::hear(HostId from, Branch batch) {
  Branch::Reply reply{.update = editions_.since(batch.edition)};
  for (const auto& [host, bytes] : batch.beats) {
    Result<Heartbeat> heartbeat = decode<Heartbeat>(bytes);
    const Result<Heartbeat::Reply> answer = heartbeat ? record(host, *heartbeat) : heartbeat.error();
    if (answer) branches_[host] = from;
    reply.answers.push_back(answer ? std::optional(encode(*answer)) : std::nullopt);
  }
  for (const HostId host : batch.lost) lost(host);
  return reply;
}

Result<Heartbeat::Reply> Controller::hear(HostId from, Heartbeat heartbeat) {
  Heartbeat::Reply reply = TRY(record(from, heartbeat));
  branches_.erase(from);
  const HostId relay = from == rpc_.self() || heartbeat.relay_failed ? kNoHost : census_.relay_for(from);
  const auto relay_node = state_.nodes.find(node_of(relay));
  if (relay_node == state_.nodes.end() || editions_.is_small_since(heartbeat.edition)) {
    reply.update = editions_.since(heartbeat.edition);
  } else {
    reply.update = HostAddress{relay, relay_node->second.peer_address};
  }
  return reply;
}

Status Controller::vet(Command& command) {
  if (auto* drain = std::get_if<command::DrainNode>(&command); drain != nullptr && drain->drain) {
    drain->down = census_.is_down(drain->node) && !keeps_five(state_);
    return is_draining(state_, drain->node) ? Done{} : check_successors(state_, census_, drain->node);
  }
  const auto* remove = std::get_if<command::RemoveNode>(&command);
  return remove != nullptr ? check_removal(remove->node) : Done{};
}

Status Controller::check_removal(NodeId node) {
  if (!state_.nodes.contains(node)) return fail(Errc::not_found, "there is no node {}", node);
  if (const size_t held = replicas_on(state_, node); held > 0 || !is_draining(state_, node))
    return fail(Errc::conflict, "node {} still has {} replicas; drain it first", node, held);
  TRY(check_successors(state_, census_, node));  // One may have died since the drain.
  const Membership& members = group_.members();
  if (is_on_node(members.voters, node) || is_on_node(members.learners, node) ||
      is_on_node(dispatcher_.catalog_target(), node))
    return fail(Errc::conflict, "the catalogue is moving to node {}, or from it", node);
  const uint64_t edition = drained_in_.try_emplace(node, editions_.edition()).first->second;
  const std::optional<GroupId> shard = shard_that_may_need(state_, census_, node, edition);
  if (!shard) return Done{};
  call_the_roll();
  return fail(Errc::conflict, "the leader of shard {} has yet to confirm that it is not moving to node {}",
              *shard, node);
}

void Controller::call_the_roll() {
  if (env_.now() < next_roll_call_) return;
  next_roll_call_ = env_.now() + 2 * census_.heartbeat_period();
  ++roll_calls_;
  rouse_hosts();
}

void Controller::rouse_hosts() {
  std::set<HostId> relays;
  for (const HostId host : census_.to_rouse()) {
    if (const auto branch = branches_.find(host); branch != branches_.end()) {
      relays.insert(branch->second);
    } else if (host != rpc_.self()) {
      rpc_.send(host, Rouse{});
    }
  }
  for (const HostId relay : relays) rpc_.send(relay, RouseBranch{});
}

void Controller::applied(const Command& command) {
  if (const auto* tick = std::get_if<command::Tick>(&command); tick == nullptr || tick->era) rouse_hosts();
  std::erase_if(drained_in_, [&](const auto& node) { return !is_draining(state_, node.first); });
  if (std::holds_alternative<command::Observe>(command) ||
      std::holds_alternative<command::DrainNode>(command) ||
      std::holds_alternative<command::ChangeSettings>(command)) {
    look_again();
  }
}

void Controller::look_again() {
  replan_ = true;
  disturbed_.notify();
}

ClusterStatus Controller::status() const {
  ClusterStatus status = describe_cluster(state_, state_.shards, census_);
  status.catalog_leader = rpc_.self();
  status.moves = dispatcher_.moves();
  return status;
}

Task<> Controller::log_observations() {
  for (;;) {
    if (new_nodes_.empty() && new_shards_.empty()) co_await observed_.wait_until(env_.now() + kWatchPeriod);
    command::Observe observe;
    for (auto& [id, node] : std::exchange(new_nodes_, {})) observe.nodes.push_back(std::move(node));
    while (!new_shards_.empty() && observe.shards.size() < kShardsPerCommand) {
      ShardInfo shard = std::move(new_shards_.extract(new_shards_.begin()).mapped());
      if (state_.shards.is_news(shard)) observe.shards.push_back(std::move(shard));
    }
    if (const Membership& members = group_.members(); members.version != state_.catalog_version) {
      observe.catalog_replicas = members.listed_by(rpc_.self());
      observe.catalog_version = members.version;
    }
    std::erase_if(new_overrides_,
                  [&](uint64_t name) { return state_.view.history.overrides.contains(name); });
    observe.overrides = new_overrides_;
    if (observe.nodes.empty() && observe.shards.empty() && observe.catalog_replicas.empty() &&
        observe.overrides.empty())
      continue;
    if (!co_await propose_(observe)) {
      // Nodes describe themselves in every heartbeat, but a shard is reported once.
      for (ShardInfo& shard : observe.shards) new_shards_.try_emplace(shard.id, std::move(shard));
    }
    co_await sleep(env_, std::min<Duration>(batching_time(state_), 100ms));
  }
}

std::optional<Era> Controller::next_era() {
  if (state_.view.format < kHistoryFormat) return std::nullopt;
  set_clock_by(state_, rpc_.clock());
  std::optional<Era> era = state_.view.history.next_era(rpc_.clock(), state_.recent.newest());
  // The first one says when the cluster began, or it would seem to have seen all earlier dates.
  if (era && era->after != kNever && state_.view.history.eras.empty()) {
    // Its age does not count an outage since the last tick.
    const Timestamp ticked = state_.recent.newest();
    const Timestamp aged = ticked == kNever ? era->after : std::min(era->after, ticked);
    return Era{aged - std::min(state_.age + 2 * kLongestTick, Duration(raw(aged))), 0s, kNever + 1ns};
  }
  return era;
}

Task<> Controller::keep_time() {
  constexpr Duration kNap = 250ms;
  while (!rpc_.clock().try_to_reach(kNever)) co_await sleep(env_, kNap / 10);
  std::optional<Timestamp> watched = state_.recent.newest();  // Until the eras have fitted the clocks.
  const Instant heard_anew_at = env_.now() + 8 * kNap;  // It may have clocks' readings from an earlier term.
  for (Instant ticked_at = env_.now();; co_await sleep(env_, std::min(kNap, tick_period(state_)))) {
    const Instant now = env_.now();
    std::optional<Era> era = next_era();
    if (era && watched)
      era = after_an_outage(*era, state_.view.history.last_era(), *watched, rpc_.clock().last_leap());
    if (!era && rpc_.clock().hears_a_majority() && now >= heard_anew_at) watched.reset();
    if (!era && now - ticked_at < tick_period(state_) && !state_.recent.marks.empty()) continue;
    Timestamp reached = std::min(rpc_.clock().now(), slowest_clock_.at(now, env_.wall_clock()));
    // A tick beyond a leap says that it was watched, so its era must come first.
    if (const ClusterClock::Leap leap = rpc_.clock().last_leap();
        rpc_.clock().now() < leap.to + 4 * kNap && !state_.recent.marks.empty())
      reached = std::min(reached, std::max(leap.from, state_.recent.newest()));
    if (co_await propose_(command::Tick{now - ticked_at, reached, era})) ticked_at = now;
  }
}

// A node may come back with a disk that knows none of the present nodes, or only addresses that they have
// left, and so will never call by itself. An old disk of the founder or of a drained node must be found out
// soonest.
void Controller::call_the_silent() {
  for (const auto& [id, host] : census_.hosts()) {
    const bool watched = lane_of(id) == 0 && (node_of(id) == 1 || is_draining(state_, node_of(id)));
    if (id != rpc_.self() && (!host.up || (watched && host.silence > kWatchPeriod * 3 / 2)))
      rpc_.send(id, Rouse{});
  }
}

// Old images of removed nodes know only each other, and would revive the groups that they once had.
void Controller::dismiss_the_removed() {
  const auto& places = state_.view.barred.places;
  auto next = places.upper_bound(last_dismissed_);
  for (size_t left = std::min(places.size(), kDismissalsPerRound); left > 0; --left, ++next) {
    if (next == places.end()) next = places.begin();
    last_dismissed_ = next->first;
    env_.network().dismiss(next->first, next->second.peer);
  }
}

Task<> Controller::place_replicas() {
  for (Instant watched_at = env_.now();;) {
    const Instant due = env_.now() + batching_time(state_) * (dispatcher_.moves() > 0 ? 1 : 3);
    co_await sleep(env_, batching_time(state_) / 2);
    if (!distress_) co_await alarmed_.wait_until(due);
    distress_ = false;
    if (!replan_) co_await disturbed_.wait_until(watched_at + kWatchPeriod);
    const Duration elapsed = env_.now() - watched_at;
    if (elapsed >= kWatchPeriod) {
      watched_at += elapsed;
      replan_ |= census_.pass_time(state_, std::min(elapsed, 4 * kWatchPeriod), rpc_.self());
      census_.prune(state_.shards);
      call_the_silent();
      dismiss_the_removed();
    }
    co_await dispatcher_.run(std::exchange(replan_, false));
  }
}

}  // namespace varde::catalog
