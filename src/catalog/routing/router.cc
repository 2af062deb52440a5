#include "catalog/routing/router.h"

#include "base/env/admission.h"
#include "base/thread_stats.h"

namespace varde {
namespace {

constexpr Duration kWatchPeriod = 100ms;
constexpr Duration kFirstResend = 500ms;
constexpr Duration kLongestPause = 50ms;
// However many calls wait, they look again this often in all, though each does twice a second.
constexpr Duration kPollGap = 250us, kLongestPauseInACrowd = 500ms;
// A crowd that has waited for a leader comes to it no faster than it can serve them.
constexpr int64_t kWokenAtOnce = 256;
constexpr Duration kWakeGap = 100us;
constexpr Duration kTroubleLifetime = 1s, kLongestHandover = 1s;
constexpr Duration kLongestInquiryGap = 1s;
constexpr Duration kTooShortToTell = 1s, kLongSilence = 3 * kLongestInquiryGap;
// Followers wait longer than this for a silent leader, so an earlier inquiry would find no successor.
constexpr Duration kStillAtWork = 700ms;
constexpr uint32_t kFreeRedirects = 3;
constexpr size_t kMaxInquiries = 4096;
// A longer slice than new requests get, since work has been spent on these. Refusing them costs little.
constexpr AdmissionRules kAdmission{.slice = 4ms, .refusals_per_start = 20};

// Each sidelined call lets another request start, so none may stay so while it is being worked on.
void sideline_if(bool is_stranded, Env& env, std::optional<Roll::Entry>& entry) {
  if (!is_stranded) entry.reset();
  if (is_stranded && !entry) entry.emplace(env.sidelined(), env.now());
}

// A lost split may have the very epoch of one that was made since, and neither claim is then news to the
// other. Once raised, the lost one reaches the living leader, which outranks it.
std::optional<ShardInfo> raised_above_its_tie(ShardInfo routed, const std::vector<ShardInfo>& held, Key key) {
  const auto ties = [&](const ShardInfo& shard) {
    return shard.id != routed.id && shard.epoch == routed.epoch && shard.leader != kNoHost &&
           shard.keys.contains(key);
  };
  if (std::ranges::none_of(held, ties)) return std::nullopt;
  ++routed.epoch;
  routed.leader = kNoHost;
  return routed;
}

// A later leader is at an earlier epoch only if a split was lost, or the news is from a replica that lags.
bool seems_lost(const ShardInfo& routed, const ShardInfo& news) {
  return routed.id == news.id && routed.epoch > news.epoch && routed.term < news.term;
}

}  // namespace

Router::Router(Rpc& rpc)
    : rpc_(rpc), env_(rpc.env()), admission_(std::make_unique<AdmissionQueue<Env>>(env_, kAdmission)) {
  rpc_.on<Locate>([this](HostId from, Locate locate) {
    rpc_.send(from, locate_here(locate.key));
    const ShardInfo& shard = map_.at(locate.key).shard;
    if (shard.leader != rpc_.self()) {
      askers_[from] = {shard.id, shard.leader, env_.now()};
      return;
    }
    // After an override, the asker alone may know of a split or merge that no disk has any more. It follows
    // that claim until this leader has heard of it, and has outranked it.
    const auto [inquiry, is_first] = inquiries_.try_emplace(shard.id);
    if (!is_first && env_.now() - inquiry->second.at < kLongestInquiryGap) return;
    inquiry->second.at = env_.now();
    rpc_.send(from, locate);
  });
  rpc_.on<Located>([this](HostId from, const Located& located) {
    last_heard_[from] = env_.now();
    if (suspects_.erase(from) != 0)
      wake({0, kEndKey}, [&](const ShardInfo& shard) { return shard.leader == from; });
    for (const ShardInfo& shard : located.shards) learn(shard);
    const auto inquiry = inquiries_.find(located.troubled);
    const auto leads = [&](const ShardInfo& shard) {
      return shard.id == located.troubled && shard.leader == from;
    };
    if (inquiry != inquiries_.end() && std::ranges::any_of(located.shards, leads))
      inquiry->second.leader_heard_at = env_.now();
    if (inquiry != inquiries_.end() && !located.trouble.empty()) {
      inquiry->second.trouble = fmt::format("node {} says: {}", node_of(from), located.trouble);
      inquiry->second.trouble_heard_at = env_.now();
    }
  });
  rpc_.on_closed([this](HostId peer) { suspects_.insert(peer); });
}

Router::~Router() = default;

Task<bool> Router::admit(Key key) {
  co_return co_await admission_->wait([&] { return map_.at(key).shard.id; });
}

void Router::set_cluster_size(size_t nodes) {
  constexpr int64_t kFewNodes = 16;
  inquiry_gap_ =
      std::clamp<Duration>((static_cast<int64_t>(nodes) - kFewNodes) * 2ms, 0s, kLongestInquiryGap);
}

void Router::learn(const ShardInfo& shard) {
  const HostId last_leader = map_.at(shard.keys.begin).shard.leader;
  // This host alone may know of that split, and is refused by the leader until that has outranked it.
  if (const ShardInfo& routed = map_.at(shard.keys.begin).shard;
      shard.leader != kNoHost && shard.leader != rpc_.self() && seems_lost(routed, shard))
    rpc_.send(shard.leader, Located{{routed}});
  if (!map_.learn(shard)) return;
  wake(shard.keys, [](const ShardInfo& /*shard*/) { return true; });
  const ShardMap::Cell& cell = map_.at(shard.keys.begin);
  if (const bool leads = cell.shard.leader == rpc_.self(); leads != (last_leader == rpc_.self()))
    lead_changes_.note(cell.keys, leads, env_.now(), env_.wall_clock());
  if (shard.leader == rpc_.self() && last_leader != rpc_.self()) tell_askers(shard, last_leader);
}

void Router::tell_askers(const ShardInfo& shard, HostId last_leader) {
  std::erase_if(askers_, [&](const auto& each) { return env_.now() - each.second.at > kLongestInquiryGap; });
  for (const auto& [host, asker] : askers_) {
    if (asker.shard == shard.id || asker.leader == last_leader) rpc_.send(host, Located{{shard}});
  }
}

void Router::set_local_knowledge(std::function<std::vector<ShardInfo>(Key)> knowledge) {
  knowledge_ = std::move(knowledge);
}

Router::Located Router::locate_here(Key key) {
  Located located;
  if (knowledge_) located.shards = knowledge_(key);
  for (const ShardInfo& shard : located.shards) learn(shard);
  located.troubled = located.shards.emplace_back(map_.at(key).shard).id;
  if (trouble_) located.trouble = trouble_(located.troubled);
  for (const auto& area : lost_areas_.all()) {
    if (area->keys.contains(key) || std::ranges::count(located.shards, area->heir, &ShardInfo::id) > 0)
      located.trouble =
          "no disk has an area here, and an operator has yet to accept its loss: see `varde status`";
  }
  return located;
}

void Router::locate(Key key, Duration gap) {
  const ShardInfo& shard = map_.at(key).shard;
  if (inquiries_.size() > kMaxInquiries) inquiries_.clear();
  const auto [entry, is_first] = inquiries_.try_emplace(shard.id);
  Inquiry& inquiry = entry->second;
  if (!is_first && env_.now() - inquiry.at < gap) return;
  if (env_.now() - inquiry.trouble_heard_at > kTroubleLifetime) inquiry.trouble.clear();
  inquiry.at = env_.now();
  if (suspects(shard.leader)) rpc_.doubt_link(shard.leader);
  std::set<HostId> hosts(shard.replicas.begin(), shard.replicas.end());
  hosts.insert(shard.leader);
  for (const HostId host : hosts) {
    if (host == kNoHost || host == rpc_.self() || env_.now() < next_inquiry_[host]) continue;
    // Its silence counts from the first inquiry that it has not answered.
    if (Instant& heard = last_heard_[host]; heard > next_inquiry_[host] - inquiry_gap_ || heard == Instant())
      heard = env_.now();
    next_inquiry_[host] = env_.now() + inquiry_gap_;
    rpc_.send(host, Locate{key});
  }
  // A majority that is paused or cut off is suspected, like one that has hung up.
  std::erase_if(hosts, [&](HostId host) {
    if (host == rpc_.self() || std::ranges::count(shard.replicas, host) == 0) return true;
    return !suspects(host) && env_.now() <= std::max(last_heard_[host], answers_[host].at) + kLongSilence;
  });
  if (2 * hosts.size() >= shard.replicas.size()) suspects_.merge(hosts);
}

Task<> Router::watch(Errand& errand, FunctionRef<void()> resend, FunctionRef<void()> abandon) {
  Duration patience = kFirstResend;
  Instant resend_at = env_.now() + patience;
  // A first try is nearly always answered in time. A later one may have gone to a leader that is being
  // replaced.
  if (errand.tries == 0) {
    co_await sleep(env_, kWatchPeriod);
  } else {
    co_await pause(errand, kWatchPeriod);
  }
  const auto period = [&] {
    return std::clamp(env_.now() - errand.asked_at, kWatchPeriod, longest_pause(kWatchPeriod));
  };
  for (std::optional<Instant> inquired;; co_await pause(errand, period())) {
    locate_here(errand.key);
    if (map_.at(errand.key).shard.leader != errand.asked) break;
    thread_stats.slow_call = {env_.now(), map_.at(errand.key).shard.id, errand.asked};
    if (waits_in_line(errand)) {
      errand.sidelined.reset();
      inquired.reset();
      continue;
    }
    const Instant heard = std::max(last_heard_[errand.asked], answers_[errand.asked].at);
    if (env_.now() > errand.gives_up && env_.now() > heard + kLongSilence) {
      errand.deadline = env_.now();
      break;
    }
    locate(errand.key, kWatchPeriod / 2);
    const bool silent =
        inquired.value_or(env_.now()) > last_heard_[errand.asked] + 2 * kWatchPeriod + inquiry_gap_;
    if (inquired) sideline_if(silent, env_, errand.sidelined);
    inquired = env_.now();
    // A host that answers no inquiry may be sending a long reply, which a repeat would only double.
    if (env_.now() < resend_at || silent) continue;
    errand.in_doubt = true;
    resend();
    patience *= 2;
    resend_at = env_.now() + patience;
  }
  // A live host that has handed over answers by itself, and its answer removes the doubt.
  if (!errand.in_doubt) co_await sleep(env_, kLongestPause);
  suspects_.insert(errand.asked);
  abandon();
}

bool Router::waits_in_line(const Errand& errand) {
  const LastAnswer& last = answers_[errand.asked];
  return inquiry_gap_ > 0ns && env_.now() < last.at + kStillAtWork &&
         last.asked_at < errand.asked_at + kFirstResend && env_.now() + kTroubleLifetime < errand.deadline;
}

std::optional<Error> Router::give_up_on(Errand& errand, const Error& error) {
  switch (error.code) {
    case Errc::outcome_unknown:
      errand.in_doubt = true;
      [[fallthrough]];
    case Errc::moved:
      // The last try is always cut short by the deadline, which says nothing about what is wrong.
      if (!error.detail.empty() && (errand.excuse.empty() || env_.now() < errand.deadline))
        errand.excuse = error.detail;
      return std::nullopt;
    case Errc::overloaded:
    case Errc::unavailable:
    case Errc::disk_full:
      return errand.in_doubt ? Error{Errc::outcome_unknown, error.detail} : error;
    default:
      return error;
  }
}

Task<bool> Router::find_leader(Errand& errand) {
  const Located here = locate_here(errand.key);
  const HostId next = leader_for(errand.key);
  const uint32_t tries = errand.tries++;
  if (next == kNoHost || next == errand.asked || tries >= kFreeRedirects) {
    const Duration backoff = 500us * (1 << std::min(tries, 10U));
    locate(errand.key, std::min(backoff, kLongestPause) / 2);
    if (env_.now() > errand.began + kLongestPause) {
      // A leader that hands over or splits is soon back at work, and its calls with it.
      const bool troubled = !here.trouble.empty() || !inquiries_[here.troubled].trouble.empty();
      const bool stuck = env_.now() > errand.began + kLongestHandover;
      if (stuck) {
        if (const auto raised = raised_above_its_tie(map_.at(errand.key).shard, here.shards, errand.key))
          learn(*raised);
      }
      sideline_if(next == kNoHost || troubled || stuck, env_, errand.sidelined);
      thread_stats.slow_call = {env_.now(), map_.at(errand.key).shard.id, next};
    }
    co_await pause(errand, std::min({backoff, longest_pause(kLongestPause), errand.deadline - env_.now()}));
  }
  if (const HostId found = leader_for(errand.key); found != kNoHost && found != errand.asked && found != next)
    errand.sidelined.reset();
  // A leader that was at work for so long has not been missed.
  if (env_.now() > errand.asked_at + kLongestAtALeader) errand.gives_up = env_.now() + kRequestTime;
  co_return env_.now() < std::min(errand.deadline, errand.gives_up);
}

Duration Router::longest_pause(Duration usual) const {
  return std::clamp(kPollGap * std::ssize(paused_), usual, kLongestPauseInACrowd);
}

Task<> Router::pause(const Errand& errand, Duration time) {
  if (time <= 0ns) co_return;
  const std::pair name(errand.key, ++pauses_);
  const Finally leave([&] { paused_.erase(name); });
  const Duration delay = co_await within(env_, time, paused_.emplace(name, env_).first->second, 0ns);
  if (delay > 0ns) co_await sleep(env_, std::min(delay, errand.deadline - env_.now()));
}

void Router::wake(KeyRange keys, FunctionRef<bool(const ShardInfo&)> concerns) {
  int64_t woken = 0;
  for (auto next = paused_.lower_bound({keys.begin, 0});
       next != paused_.end() && next->first.first < keys.end;) {
    const auto& cell = map_.at(next->first.first);
    const auto end = paused_.lower_bound({cell.keys.end, 0});
    if (!concerns(cell.shard)) next = end;
    for (; next != end; next = paused_.erase(next))
      next->second.set(kWakeGap * std::max<int64_t>(++woken - kWokenAtOnce, 0));
  }
}

Error Router::out_of_time(const Errand& errand) {
  std::string cause = locate_here(errand.key).trouble;
  const ShardInfo& shard = map_.at(errand.key).shard;
  const Errc code = errand.in_doubt ? Errc::outcome_unknown : Errc::unavailable;
  if (shard.epoch == 0) return {code, "this node has not yet heard from the catalogue"};
  // A replica that is on its way here lacks its snapshot, and that keeps no leader from answering.
  const bool is_bystander = std::ranges::count(shard.replicas, rpc_.self()) == 0;
  if (is_bystander && leader_for(errand.key) != kNoHost && lost_areas_.all().empty()) cause.clear();
  if (cause.empty()) cause = inquiries_[shard.id].trouble;
  const bool troubled = !cause.empty();
  const bool had_little_time = errand.deadline < errand.began + kTooShortToTell;
  // The deadline cuts a try short.
  if (cause.empty() && !(had_little_time && errand.tries <= 1)) cause = errand.excuse;
  // Nothing speaks against the majority if the call had little time, or its leader is still at work on it.
  const std::optional<Instant> heard = inquiries_[shard.id].leader_heard_at;
  const bool answers = errand.asked == rpc_.self() || (heard && env_.now() < *heard + kTroubleLifetime);
  const bool is_led = !troubled && leader_for(errand.key) != kNoHost;
  if (cause.empty() && is_led && ((answers && errand.tries <= 1) || had_little_time))
    return fail(code, "the request ran out of time while it waited for shard {}", shard.id);
  ++outages_;
  if (is_led && answers && !cause.empty())
    return fail(code, "the request ran out of time while it waited for shard {}: {}", shard.id, cause);
  std::string nodes;
  for (const HostId host : shard.replicas) nodes += fmt::format(" {}", node_of(host));
  return fail(code, "shard {} has no leader that answers; it needs a majority of nodes{}{}{}", shard.id,
              nodes, cause.empty() ? "" : "; ", cause);
}

}  // namespace varde
