#include "catalog/cache/client.h"

#include <spdlog/spdlog.h>

#include "base/rules.h"
#include "catalog/cache/clock_exchange.h"
#include "catalog/cache/clock_terms.h"
#include "catalog/cache/refetch.h"
#include "catalog/old/mending.h"
#include "catalog/state/resumption.h"
#include "map/geo/fixed_conversion.h"

namespace varde::catalog {
namespace {

constexpr Duration kHeartbeatTime = 10s, kRelayTime = 2s, kOverdueTime = 500ms, kRetryOfDates = 50ms;
constexpr Duration kSavingDelay = 1min;
constexpr size_t kMaxRefreshWaiters = 100'000;

Error still_behind() { return {Errc::outcome_unknown, "this node is still catching up with the catalogue"}; }

std::string warning_of(const Replicas& replicas) {
  const std::string own = replicas.warning(), recipes = trouble_with_recipes();
  return own.empty() || recipes.empty() ? own + recipes : own + "; " + recipes;
}

uint64_t edition_after(const CatalogUpdate& update) {
  if (update.backlog) return update.backlog->edition;
  if (update.image.empty()) return update.from + update.commands.size();
  const Result<uint64_t> edition = edition_of(update.image);
  return edition ? *edition : UINT64_MAX;
}

// Than the edition that the update was asked for.
bool is_from_an_older_copy(const CatalogUpdate& update) {
  return update.imprint && update.imprint->edition < update.from;
}

Result<uint64_t> result_of(const Verdict& verdict) {
  if (const auto* error = std::get_if<Error>(&verdict)) return *error;
  return std::get<uint64_t>(verdict);
}

}  // namespace

CatalogClient::CatalogClient(Rpc& rpc, Router& router, Replicas& replicas, const CatalogServer& server,
                             Config config)
    : rpc_(rpc),
      env_(rpc.env()),
      router_(router),
      replicas_(replicas),
      server_(server),
      node_(std::move(config.node)),
      editions_(rpc.self()),
      file_(env_, editions_.state()),
      link_(rpc, replicas, editions_.state(), config.seeds, [&server] { return server.leading(); }),
      heartbeats_(rpc, link_, editions_,
                  {.accept = [this](const CatalogUpdate& update) { accept(update); },
                   .roused = [this] { rest_until_ = {}; }}),
      courier_(
          rpc, link_, editions_,
          [this](const CatalogUpdate& update, Instant deadline) { return accept_in_full(update, deadline); }),
      updated_(env_),
      catch_up_(rpc, {.cache = editions_,
                      .replica = [&server] { return server.applied(); },
                      .accept = [this](const CatalogUpdate& update) { accept(update); },
                      .install = [this](CatalogState state) { act_on(editions_.install(std::move(state))); },
                      .on_failure =
                          [this] {
                            relay_failed_ = true;
                            report_soon();
                          }}),
      hurried_(env_),
      guesses_(
          env_, rpc.clock(), [this] { return view().history.last_era(); },
          [this](Timestamp first, Timestamp last) { return insist_on(command::NoteMisdated{first, last}); }) {
  // Seeds are from the day that the node joined, so the cache overrides them.
  for (const NodeAddress& seed : config.seeds) env_.network().set_address(seed.id, seed.peer);
  set_clock();
  loaded_ = load_cache();
  if (config.founding) accept({.image = image_of(*config.founding)});
  rpc_.on<Rouse>([this](HostId from, Rouse /*rouse*/) {
    rest_until_ = {};
    link_.hear_from_leader(from);
  });
  serve_clocks(rpc_, state());
  rpc_.serve<Relay>([this](HostId from, Relay request) { return relay(from, request.edition); });
  rpc_.serve<WhatWaits>([this](HostId /*from*/, WhatWaits request) { return answer(request); });
  rpc_.serve<Announce>([this](HostId /*from*/, Announce request) { return answer(request); });
  router_.hosts().serve<CompareCopies>([this](const CompareCopies& request) { return answer(request); });
}

Task<Result<WhatWaits::Reply>> CatalogClient::answer(WhatWaits /*request*/) {
  co_return WhatWaits::Reply{waiting(), warning_of(replicas_), node_.release.format, replicas_.reach()};
}

Task<Status> CatalogClient::answer(Announce announce) {
  const Instant deadline = env_.now() + kRelayTime;
  if (!co_await accept_in_full({.backlog = announce.backlog}, deadline)) co_return still_behind();
  if (!co_await file_.await_revocations(deadline)) co_return Error{Errc::io, "this node has not saved it"};
  co_return Done{};
}

Task<CompareCopies::Reply> CatalogClient::answer(CompareCopies request) {
  if (request.offered.edition > view().edition)
    co_await accept_in_full({.backlog = request.offered}, env_.now() + HostTree::kTimeToAnswer);
  // A save may be long in coming, and the asker is about to acknowledge a new collection.
  if (lane_of(rpc_.self()) == 0 && request.offered.edition <= view().edition)
    co_await file_.mark_edition(env_.now() + HostTree::kTimeToAnswer / 2);
  CompareCopies::Reply reply{{rpc_.self(), has_view() ? view().edition : 0}};
  if (!has_answered()) reply.forgotten = file_.forgotten_edition();
  co_return reply;
}

Task<Status> CatalogClient::compare_copies(Instant deadline) {
  const auto heard = co_await router_.hosts().ask(CompareCopies{{rpc_.self(), view().edition}}, hosts());
  const Backlog newest = heard.merged.newest;
  if (newest.edition > view().edition && !co_await accept_in_full({.backlog = newest}, deadline))
    co_return Error{Errc::unavailable, still_behind().detail};
  if (heard.merged.forgotten > view().edition)
    co_return Error{Errc::unavailable,
                    "the catalogue does not answer, and the nodes that had heard of its "
                    "last changes were stopped before they had saved them"};
  co_return Done{};
}

Status CatalogClient::load_cache() {
  if (std::optional<CatalogState> cached = TRY(file_.load())) act_on(editions_.install(*std::move(cached)));
  return guesses_.load();
}

void CatalogClient::start(LedShards shards, Reporter::Regrouping regrouping) {
  reporter_.emplace(rpc_, router_, replicas_, std::move(shards), std::move(regrouping));
  if (view().edition != 0) file_.save_within(0s);
  if (view().format < kDigestFormat && has_lost_terms(state()))
    act_on(editions_.go_astray("was stored incompletely by an earlier version"));
  scope_.spawn(keep_beating());
  scope_.spawn(ask_for_clocks(rpc_, state()));
}

void CatalogClient::retire() {
  retiring_ = true;
  report_soon();
}

Task<bool> CatalogClient::await_view(Instant deadline) { return await_edition(1, deadline); }

std::string CatalogClient::why_no_view() const {
  if (editions_.soundness()) return link_.why_unreachable();
  return fmt::format("node {} is fetching the catalogue anew, since {}{}{}", node_.id,
                     editions_.soundness().error().detail, obstacle_.empty() ? "" : ", but ", obstacle_);
}

Task<> CatalogClient::replace_cache() {
  spdlog::error("{}", why_no_view());
  report_soon();
  for (Duration pause = 0s;; pause = std::min<Duration>(pause + kOverdueTime, kRelayTime)) {
    co_await sleep(env_, pause);
    Result<CatalogState> fresh = co_await fetch_anew(rpc_, link_, state());
    obstacle_ = fresh ? "" : fresh.error().detail;
    if (!fresh) continue;
    act_on(editions_.replace(*std::move(fresh)));
    spdlog::info("node {} follows the catalogue again", node_.id);
    report_soon();
    co_return;
  }
}

Task<bool> CatalogClient::await_edition(uint64_t edition, Instant deadline) {
  while (view().edition < edition || !editions_.soundness()) {
    if (!co_await updated_.wait_until(deadline)) co_return false;
  }
  co_return true;
}

void CatalogClient::accept(const CatalogUpdate& update) {
  if (update.backlog) return catch_up_.fetch(*update.backlog);
  act_on(editions_.accept(update));
  // Only a confirmed leader can tell whether the sender lags or this cache has commands that never were.
  if (is_from_an_older_copy(update) && !editions_.agrees_with(*update.imprint) && has_view() &&
      refresher_.size() == 0) {
    next_refresh_.emplace_back(env_);
    refresh_deadline_ = std::max(refresh_deadline_, env_.now() + kRelayTime);
    refresher_.spawn(run_refreshes());
  }
}

Task<bool> CatalogClient::accept_in_full(const CatalogUpdate& update, Instant deadline) {
  accept(update);
  return await_edition(edition_after(update), deadline);
}

void CatalogClient::set_clock() {
  // A node that is not listed yet cannot tell what a majority is.
  if (!state().nodes.contains(node_.id)) return rpc_.clock().set_terms({.nodes = SIZE_MAX});
  set_clock_by(state(), rpc_.clock());
}

void CatalogClient::act_on(const Result<Editions::News>& update) {
  if (!update) {
    if (replacer_.size() == 0) replacer_.spawn(replace_cache());
    return;
  }
  const Editions::News& news = *update;
  if (news.more_than_time) list_hosts();
  set_clock();
  rpc_.learn_format(view().format);
  for (const NodeInfo& node : news.nodes) {
    if (!node.peer_address.empty()) env_.network().set_address(node.id, node.peer_address);
  }
  if (news.more_than_time) env_.network().bar(view().barred);
  for (const ShardInfo& shard : news.shards) router_.learn(shard);
  router_.set_cluster_size(state().nodes.size());
  // Ticks too, so that a restart sets this host's clock back by only a part of the recent window.
  if (reporter_ && news.any)
    file_.save_within(news.more_than_time ? 0s : std::min(kSavingDelay, view().settings.recent_window / 5));
  updated_.notify();
}

std::optional<Pin> CatalogClient::pin_of(Pin::Kind kind, uint64_t owner) const {
  const auto found = state().leases.find({kind, owner});
  return found == state().leases.end() ? std::nullopt : std::optional(found->second.pin);
}

void CatalogClient::report_soon() {
  hurry_ = true;
  hurried_.notify();
}

void CatalogClient::report(const HostReport& host) {
  const HostReport last = std::exchange(host_, host);
  if (host.busy > kSaturatedHost || host.lag > std::max(kNoticeableLag, 2 * last.lag)) report_soon();
}

Task<> CatalogClient::keep_beating() {
  for (;;) {
    const bool urgent = std::exchange(hurry_, false);
    if (urgent) rest_until_ = {};
    co_await beat(urgent);
    const Duration period = active_ ? std::max(period_ / 2, kShortestHeartbeatPeriod) : period_;
    // Hosts that started together drift apart.
    const Instant next = env_.now() + env_.random().between(period * 9 / 10, period);
    const Instant earliest = env_.now() + period / 20;
    if (!hurry_) co_await hurried_.wait_until(next);
    if (env_.now() < earliest) co_await sleep(env_, earliest - env_.now());
  }
}

// A replica appears on an empty disk only when its leader next sends to it, but is missed from the start.
// While it is blank, it goes again at a restart, or when nobody speaks to it.
std::vector<GroupId> CatalogClient::waiting() {
  std::vector<GroupId> groups = replicas_.waiting();
  if (view().edition == 0) return groups;
  if (lacks_replicas_) {
    for (const auto& [end, cell] : state().shards.cells()) {
      if (std::ranges::count(cell.shard.replicas, rpc_.self()) > 0 && !replicas_.find(cell.shard.id))
        groups.push_back(cell.shard.id);
    }
    if (std::ranges::count(state().catalog_replicas, rpc_.self()) > 0 && !replicas_.find(kCatalogGroup))
      groups.push_back(kCatalogGroup);
    lacks_replicas_ = !groups.empty() || !has_answered();
    std::ranges::sort(groups);
  }
  return groups;
}

// While the leader does not answer. The catalogue's replicas need each other's addresses to resume, and a
// host with an old or empty disk must hear of later memberships before it helps to revive an earlier one.
// One that is cut off from the leader alone must still hear that a token has been revoked.
Task<> CatalogClient::learn_elsewhere() {
  const auto take = [this](const CatalogUpdate& update) {
    if (!update.empty()) accept(update);
  };
  const auto ask = [&](HostId host) -> Task<> {
    if (const auto cached = co_await rpc_.call(host, Relay{view().edition}, kRelayTime)) take(*cached);
  };
  Scope asking;  // In turn and side by side, so that dead nodes cannot keep it from the one that knows.
  for (uint64_t turn = env_.random().below(UINT16_MAX);; ++turn) {
    co_await sleep(env_, kOverdueTime);
    if (const Editions* replica = server_.applied()) take(replica->since(view().edition));
    if (enforced("outdated-candidate")) asking.spawn(ask(link_.node_at(turn)));
  }
}

Task<> CatalogClient::beat(bool urgent) {
  Heartbeat heartbeat{.cluster = cluster_digest(view()),
                      .edition = view().edition,
                      .relay_failed = std::exchange(relay_failed_, false),
                      .node = node_,
                      .trouble = retiring_ ? "it is stopping" : replicas_.trouble(),
                      .free_bytes = env_.disk().free_bytes(),
                      .waiting = waiting(),
                      .clock = rpc_.clock().now(),
                      .host = host_,
                      .warning = warning_of(replicas_),
                      .reach = replicas_.reach()};
  // Placement must see no room here, nor so much load that it would copy shards away.
  if (replicas_.vitals().is_sated())
    heartbeat.host.other += std::max(0.0, std::min(cluster_load_.mean + 0.1, kSaturatedHost) - host_.busy);
  if (!editions_.soundness()) heartbeat.trouble = why_no_view();
  const ClockReading clocks = rpc_.clock().reading();
  heartbeat.clocks = clocks;
  heartbeat.shards = reporter_->take_news(state().nodes.size());
  active_ = !heartbeat.shards.empty();
  const bool quiet = !active_ && heartbeat.trouble.empty() && heartbeat.waiting.empty() &&
                     heartbeat.reach == Reach{} && host_.busy < kIdleHost && host_.lag < kNoticeableLag &&
                     clocks.agreed_lead && view().history.last_era().fits(clocks.own_lead);
  if (quiet && env_.now() + period_ < rest_until_) co_return;
  rest_until_ = quiet ? env_.now() + rest_ : Instant{};
  Scope meanwhile;
  meanwhile.spawn(learn_elsewhere());
  const Result<Heartbeat::Reply> reply =
      co_await heartbeats_.send(std::move(heartbeat), urgent, env_.now() + kHeartbeatTime);
  if (!reply) {
    rest_until_ = {};
    reporter_->start_over();  // Some of it may have arrived.
    if (std::exchange(trouble_, reply.error().detail) != trouble_)
      spdlog::warn("node {}: {}", node_.id, trouble_);
    co_return;
  }
  trouble_.clear();
  if (reply->clocks) rpc_.clock().hear_majority(*reply->clocks);
  if (reply->clocks_of_a_majority) guesses_.check();
  period_ = reply->period;
  rest_ = reply->rest;
  cluster_load_ = reply->load;
  courier_.set_relay(reply->relay);
  if (std::exchange(roll_call_, reply->term) != reply->term) {
    reporter_->start_over();
    hurry_ = true;
  }
  if (const auto* update = std::get_if<CatalogUpdate>(&reply->update)) {
    accept(*update);
  } else {
    rest_until_ = {};  // The relay may itself be behind.
    co_await fetch_from(std::get<HostAddress>(reply->update));
  }
  for (const HostId host : state().catalog_replicas) replicas_.note_company(host);
}

Task<> CatalogClient::insist_on(Command command) {
  while (!co_await change(command, env_.now() + kHeartbeatTime)) co_await sleep(env_, kOverdueTime);
}

void CatalogClient::list_hosts() {
  hosts_.clear();
  for (const auto& [id, node] : state().nodes) {
    for (uint8_t lane = 0; lane < node.lanes; ++lane) hosts_.push_back(host_id(id, lane));
  }
}

// A newer cache may name further nodes.
Task<const CatalogState*> CatalogClient::gather_caches() {
  if (const Editions* replica = server_.applied()) accept(replica->since(view().edition));
  for (bool settled = false; !settled && editions_.soundness();) {
    const std::vector<HostId> asked = hosts();
    std::vector<Task<bool>> taking;
    taking.reserve(asked.size());
    for (const HostId host : asked) taking.push_back(take_cache_of(host));
    settled = std::ranges::all_of(co_await all(env_, std::move(taking)), std::identity()) && hosts() == asked;
  }
  const Editions* replica = server_.applied();
  co_return editions_.soundness() || replica == nullptr ? &state() : &replica->state();
}

Task<bool> CatalogClient::take_cache_of(HostId host) {
  const Result<CatalogUpdate> update = co_await rpc_.call(host, Relay{view().edition}, kRelayTime);
  co_return !update || co_await accept_in_full(*update, env_.now() + kHeartbeatTime);
}

Task<> CatalogClient::fetch_from(HostAddress relay) {
  link_.learn_address(relay);
  const Result<CatalogUpdate> update = co_await rpc_.call(relay.host, Relay{view().edition}, kRelayTime);
  if (update) accept(*update);
  relay_failed_ = !update;
  hurry_ |= relay_failed_ || view().edition == 0;
}

Task<Result<CatalogUpdate>> CatalogClient::relay(HostId from, uint64_t edition) {
  CO_TRY(editions_.soundness());
  // An old disk may know no node to ask.
  if (!has_answered() && edition > view().edition) catch_up_.fetch({from, edition});
  co_return editions_.since(edition);
}

Task<Status> CatalogClient::refresh(Instant deadline) {
  if (courier_.is_in_use() && co_await courier_.send(std::nullopt, deadline)) co_return Done{};
  co_return co_await refresh_directly(deadline);
}

Task<Status> CatalogClient::refresh_directly(Instant deadline) {
  if (next_refresh_.size() >= kMaxRefreshWaiters)
    co_return Error{Errc::overloaded, "too many wait for the catalogue"};
  const Future<Status> done = next_refresh_.emplace_back(env_);
  refresh_deadline_ = std::max(refresh_deadline_, deadline);
  if (refresher_.size() == 0) refresher_.spawn(run_refreshes());
  co_return co_await within(env_, deadline - env_.now(), done,
                            Error{Errc::unavailable, link_.why_unreachable()});
}

Task<Result<Duration>> CatalogClient::await_present_lead(Instant deadline) {
  const auto fits = [&] {
    const std::optional<Duration> lead = rpc_.clock().lead();
    return lead && view().history.last_era().fits(*lead);
  };
  while (!fits()) {
    if (const Status refreshed = co_await refresh(deadline); !refreshed)
      co_return fail(Errc::unavailable, "dates need the catalogue just now, and {}",
                     refreshed.error().detail);
    if (fits()) break;
    if (env_.now() + kRetryOfDates >= deadline)
      co_return Error{Errc::unavailable, "the nodes' clocks keep changing"};
    co_await sleep(env_, kRetryOfDates);
  }
  co_return view().history.last_era().lead;
}

Task<> CatalogClient::run_refreshes() {
  while (!next_refresh_.empty()) {
    const std::vector<Future<Status>> callers = std::exchange(next_refresh_, {});
    Result<CatalogUpdate> update = co_await link_.call(Refresh{view().edition}, refresh_deadline_);
    if (update && is_from_an_older_copy(*update)) act_on(editions_.go_astray("is ahead of the leader's"));
    if (update && !co_await accept_in_full(*update, refresh_deadline_)) update = still_behind();
    const Status status = update ? Status(Done{}) : Error{Errc::unavailable, update.error().detail};
    for (const Future<Status>& caller : callers) caller.set(status);
  }
}

Task<Result<uint64_t>> CatalogClient::submit(Command command, Errand errand) {
  const Instant deadline = errand.deadline;
  // A host that has heard from nobody may have a clock so slow that its ticket would be refused.
  if (!has_answered()) CO_TRY(co_await refresh(deadline));
  const Ticket ticket{rpc_.clock().now(), env_.random().next()};
  const bool of_pins = std::holds_alternative<command::AddPin>(command) ||
                       std::holds_alternative<command::ReleasePins>(command);
  const bool by_courier = of_pins && !errand.request && !errand.unkeyed && courier_.is_in_use();
  if (by_courier) {
    if (const Result<Verdict> verdict = co_await courier_.send(Order{ticket, command}, deadline))
      co_return result_of(*verdict);
  }
  Submit request{ticket, std::move(command), view().edition, std::move(errand.request)};
  const Result<Submit::Reply> reply =
      co_await (errand.unkeyed ? send_while_awaited(std::move(request), *errand.unkeyed, deadline)
                               : link_.call(std::move(request), deadline));
  if (!reply) co_return by_courier ? Error{Errc::outcome_unknown, reply.error().detail} : reply.error();
  if (!co_await accept_in_full(reply->update, deadline)) co_return still_behind();
  co_return result_of(reply->verdict);
}

Task<Result<Submit::Reply>> CatalogClient::send_while_awaited(Submit request, UnkeyedChange change,
                                                              Instant deadline) {
  for (bool in_doubt = false;; change.slow_down()) {
    const Result<Duration> allowance = change.allowance(env_.now());
    if (!allowance)
      co_return in_doubt ? Error{Errc::outcome_unknown, link_.why_unreachable()} : allowance.error();
    request.expiry = rpc_.clock().now() + *allowance;
    Result<Submit::Reply> reply = co_await link_.call(request, deadline);
    if (reply) co_return std::move(reply);
    in_doubt |= reply.is(Errc::outcome_unknown);
    if (rpc_.clock().now() <= request.expiry.value_or(kForever) || env_.now() >= deadline)
      co_return Error{in_doubt ? Errc::outcome_unknown : reply.error().code, reply.error().detail};
  }
}

Task<Status> CatalogClient::change(Command command, Errand errand) {
  CO_TRY(co_await submit(std::move(command), std::move(errand)));
  co_return Done{};
}

Task<Result<Collection>> CatalogClient::create_collection(Collection collection, Errand errand) {
  collection.id = static_cast<CollectionId>(
      CO_TRY(co_await submit(command::CreateCollection{collection}, std::move(errand))));
  co_return collection;
}

Task<Status> CatalogClient::describe_collection(const Collection& was, SharedBytes description,
                                                Errand errand) {
  return change(command::DescribeCollection{was.id, std::move(description), was.description},
                std::move(errand));
}

Task<Status> CatalogClient::redefine_collection(Collection was, Collection wanted, Errand errand) {
  return change(command::RedefineCollection{std::move(was), std::move(wanted)}, std::move(errand));
}

Task<Status> CatalogClient::delete_collection(CollectionId id, uint64_t request, Bytes dialect,
                                              Errand errand) {
  return change(command::DeleteCollection{id, request, std::move(dialect)}, std::move(errand));
}

Task<Status> CatalogClient::remember(KeyedRequest request, std::string absent, std::optional<uint64_t> since,
                                     Instant deadline) {
  command::Remember remember{std::move(request), std::move(absent), since};
  if (since) return change(command::RememberUnlessRevised{std::move(remember)}, deadline);
  return change(std::move(remember), deadline);
}

Task<Status> CatalogClient::drop_stored_requests(std::map<RequestDigest, uint64_t> attempts, Timestamp at,
                                                 Instant deadline) {
  return change(command::DropStoredRequests{std::move(attempts), at}, deadline);
}

Task<Status> CatalogClient::confirm_fence(uint64_t revision, Timestamp at, Instant deadline) {
  return change(command::ConfirmFence{revision, at}, deadline);
}

Task<Status> CatalogClient::confirm_mended(std::set<uint64_t> overrides,
                                           std::optional<std::vector<Tear>> tears, Instant deadline) {
  const Timestamp at = overrides.empty() || format() < kMendedAtFormat ? kNever : rpc_.clock().now();
  return change(command::ConfirmMended{std::move(overrides), std::move(tears), at}, deadline);
}

Task<Status> CatalogClient::add_pin(Pin pin, Errand errand) {
  return change(command::AddPin{pin, /*only_first=*/pin.kind == Pin::Kind::snapshot}, std::move(errand));
}

Task<Status> CatalogClient::add_pins(std::vector<Pin> pins, Instant deadline) {
  return change(command::AddPins{std::move(pins)}, deadline);
}

Task<Status> CatalogClient::renew_pins(Pin::Kind kind, uint64_t owner, std::optional<Duration> lifetime,
                                       Errand errand) {
  return change(command::RenewPins{kind, owner, lifetime}, std::move(errand));
}

Task<Status> CatalogClient::begin_restore(uint64_t backup, Timestamp at, Timestamp resumed,
                                          std::vector<Pin> pins, Instant deadline) {
  return change(command::BeginRestore{backup, at, std::move(pins), resumed}, deadline);
}

Task<Status> CatalogClient::finish_restore(command::FinishRestore finish, Instant deadline) {
  return change(std::move(finish), deadline);
}

Task<Status> CatalogClient::safekeep(command::Safekeep command, Errand errand) {
  return change(std::move(command), std::move(errand));
}

Task<Status> CatalogClient::release_pins(Pin::Kind kind, uint64_t owner, Timestamp below, Errand errand) {
  return change(command::ReleasePins{kind, owner, below}, std::move(errand));
}

// Messages name kOldestServedFormat even before the catalogue has it, so only a later one is news.
Format CatalogClient::format() const {
  return rpc_.cluster_format() > kOldestServedFormat ? rpc_.cluster_format() : Catalog::format();
}

}  // namespace varde::catalog
