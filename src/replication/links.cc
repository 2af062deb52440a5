#include "replication/links.h"

#include <spdlog/spdlog.h>

namespace varde::replica {
namespace {

constexpr size_t kFullSize = 10'000;  // Above a jumbo frame.
constexpr uint32_t kStrikes = 4, kPasses = 4;
// In rounds. A connection that loses large packets lets nothing pass until it is dialled again.
constexpr uint64_t kPatienceWithTheSilent = 4, kPatienceWithTheLiving = 24, kRest = 10, kHelpLasts = 4;
// So the loss of a zone, or a cluster that is slow throughout, costs a host few packets.
constexpr size_t kNewTrialsInARound = 1;

BytesView padding(bool full) {
  static const Bytes kZeros(kFullSize, '\0');
  return full ? BytesView(kZeros) : BytesView();
}

}  // namespace

// The echo is as large, and returns by the same way.
struct Links::Probe {
  static constexpr Verb kVerb = 200;
  bool failing = false;  // The receiver should try the link too.
  BytesView padding;
};

struct Links::Echo {
  static constexpr Verb kVerb = 201;
  BytesView padding;
};

struct Links::Relayed {
  static constexpr Verb kVerb = 202;
  HostId from = kNoHost, to = kNoHost;
  BytesView frame;
};

Links::Links(Rpc& rpc, std::function<void()> changed, std::function<bool(HostId)> may_lag)
    : rpc_(rpc), changed_(std::move(changed)), may_lag_(std::move(may_lag)) {
  rpc.on<Probe>([this](HostId from, const Probe& probe) { receive(from, probe); });
  rpc.on<Echo>([this](HostId from, const Echo& echo) { receive(from, echo); });
  rpc.on<Relayed>([this](HostId from, const Relayed& relayed) { receive(from, relayed); });
  rpc.set_paths(this);
}

void Links::doubt(HostId peer) {
  if (peer != kNoHost && node_of(peer) != node_of(rpc_.self())) doubted_.try_emplace(node_of(peer), peer);
}

void Links::heard(HostId from) {
  if (passed_on_by_ == kNoHost) lately_heard_[node_of(from) % lately_heard_.size()] = {from, round_};
  const auto trial = trials_.find(node_of(from));
  if (trial == trials_.end() || trial->second.host != from) return;
  trial->second.lives = true;
  trial->second.is_heard = passed_on_by_ == kNoHost;
  if (trial->second.is_heard) trial->second.direct_until = round_ + kPatienceWithTheSilent;
}

void Links::receive(HostId from, const Probe& probe) {
  if (probe.failing) {
    resting_until_.erase(node_of(from));
    doubt(from);
  }
  Bytes echo = rpc_.frame_of(Echo{probe.padding});
  if (passed_on_by_ == kNoHost) return rpc_.env().network().send(from, std::move(echo));
  rpc_.env().network().send(passed_on_by_, rpc_.frame_of(Relayed{rpc_.self(), from, echo}));
}

void Links::receive(HostId from, const Echo& echo) {
  const auto found = trials_.find(node_of(from));
  if (found == trials_.end()) return;
  Trial& trial = found->second;
  if (echo.padding.empty()) {
    trial.echoed_small |= passed_on_by_ == kNoHost;
  } else if (passed_on_by_ == kNoHost) {
    trial.echoed = true;
  } else {
    trial.helper = passed_on_by_;
    trial.helped_at = round_;
  }
}

// One hop at most, so nothing goes in circles.
void Links::receive(HostId from, const Relayed& relayed) {
  if (relayed.to != rpc_.self()) {
    if (relayed.from == from) rpc_.env().network().send(relayed.to, rpc_.frame_of(relayed));
    return;
  }
  // The sender may have tried the link with another thread of this node, but the answer must go round too.
  const auto verb = Decoder(relayed.frame).read<Verb>();
  if (verb != Probe::kVerb && verb != Echo::kVerb) {
    resting_until_.erase(node_of(relayed.from));
    doubt(relayed.from);
  }
  passed_on_by_ = from;
  rpc_.deliver(relayed.from, relayed.frame);
  passed_on_by_ = kNoHost;
}

void Links::send_round(HostId to, Bytes frame) {
  rpc_.env().network().send(helper_for(node_of(to)), rpc_.frame_of(Relayed{rpc_.self(), to, frame}));
}

HostId Links::helper_for(NodeId node) const {
  const auto found = trials_.find(node);
  if (found == trials_.end() || !found->second.broken) return kNoHost;
  return round_ <= found->second.helped_at + kHelpLasts ? found->second.helper : kNoHost;
}

HostId Links::next_helper(NodeId to) {
  for (size_t left = lately_heard_.size(); left > 0; --left) {
    const auto [host, at] = lately_heard_[++helpers_tried_ % lately_heard_.size()];
    const NodeId node = node_of(host);
    if (host != kNoHost && round_ <= at + kPatienceWithTheLiving && node != to &&
        node != node_of(rpc_.self()) && !is_broken(node))
      return host;
  }
  return kNoHost;
}

// Only a peer that lives gets large probes, which would otherwise fill the queue of a dead one.
void Links::probe(const Trial& trial, bool lives) {
  Network& network = rpc_.env().network();
  const bool failing = trial.strikes >= kStrikes / 2;
  if (failing || !lives || may_lag_(trial.host)) network.send(trial.host, rpc_.frame_of(Probe{failing}));
  if (lives) network.send(trial.host, rpc_.frame_of(Probe{failing, padding(true)}));
  const bool may_be_sound = trial.has_lived ? lives && trial.is_heard && !failing : round_ == trial.alive_at;
  if (may_be_sound) return;
  const bool helps = trial.helper != kNoHost && round_ <= trial.helped_at + 2;
  const HostId helper = helps ? trial.helper : next_helper(node_of(trial.host));
  if (helper == kNoHost) return;
  const Bytes frame = rpc_.frame_of(Probe{failing, padding(trial.has_lived)});
  network.send(helper, rpc_.frame_of(Relayed{rpc_.self(), trial.host, frame}));
}

bool Links::judge(Trial& trial) {
  const bool lives = std::exchange(trial.lives, false), echoed = std::exchange(trial.echoed, false);
  if (lives) trial.alive_at = round_;
  trial.has_lived |= lives;
  trial.passes = echoed ? trial.passes + 1 : 0;
  const bool is_excused =
      !std::exchange(trial.echoed_small, false) && round_ < trial.direct_until && may_lag_(trial.host);
  trial.strikes = echoed ? 0 : trial.strikes + (lives && !is_excused ? 1 : 0);
  trial.broken |= trial.strikes >= kStrikes;
  if (trial.passes >= (trial.broken ? kPasses : 1)) return false;
  if (round_ >= trial.alive_at + (trial.has_lived ? kPatienceWithTheLiving : kPatienceWithTheSilent))
    return false;
  probe(trial, lives);
  return true;
}

void Links::begin_trials() {
  std::erase_if(resting_until_, [&](const auto& each) { return each.second <= round_; });
  std::erase_if(doubted_, [&](const auto& each) {
    return trials_.contains(each.first) || resting_until_.contains(each.first);
  });
  for (size_t begun = 0; begun < kNewTrialsInARound && !doubted_.empty(); ++begun) {
    const auto next = doubted_.upper_bound(last_tried_);
    const auto chosen = doubted_.extract(next == doubted_.end() ? doubted_.begin() : next);
    last_tried_ = chosen.key();
    probe(trials_[last_tried_] = {.host = chosen.mapped(), .alive_at = round_}, /*lives=*/false);
  }
  doubted_.clear();
}

void Links::play_round() {
  ++round_;
  rpc_.doubt_slow_peers();
  if (rpc_.cluster_format() < kReachFormat) return doubted_.clear();
  for (auto trial = trials_.begin(); trial != trials_.end();) {
    if (judge(trial->second)) {
      ++trial;
      continue;
    }
    resting_until_[trial->first] = round_ + kRest;
    trial = trials_.erase(trial);
  }
  begin_trials();
  take_stock();
}

void Links::take_stock() {
  const std::vector<BrokenLink> before = std::exchange(broken_, {});
  for (const auto& [node, trial] : trials_) {
    if (trial.broken) broken_.push_back({node, node_of(helper_for(node))});
  }
  if (broken_ == before) return;
  for (const BrokenLink& link : broken_) {
    if (std::ranges::count(before, link.to, &BrokenLink::to) == 0)
      spdlog::warn("node {} runs, but the link to it loses all packets, or the large ones", link.to);
  }
  for (const BrokenLink& link : before) {
    if (!is_broken(link.to)) spdlog::info("the link to node {} no longer counts as broken", link.to);
  }
  changed_();
}

bool Links::is_broken(NodeId node) const {
  const auto found = trials_.find(node);
  return found != trials_.end() && found->second.broken;
}

}  // namespace varde::replica
