#include "replication/restart/lone_voters.h"

#include <spdlog/spdlog.h>

#include "base/rules.h"
#include "replication/group/hub.h"

namespace varde::replica {
namespace {

// A cluster that misses a host calls several times in this span.
constexpr Duration kListeningTime = 2s;
constexpr Duration kReportTime = 5s;
constexpr const char* kDivergedMark = "diverged";
constexpr std::string_view kAdvice =
    "What it has accepted since is only in its data folder: see \"A node has diverged\" in operations.md";

}  // namespace

LoneVoters::LoneVoters(Hub& hub) : hub_(hub), nonce_(hub.env.random().next()) {
  hub.rpc.on<RollCall>([this](HostId from, const RollCall& call) { receive(from, call); });
  hub.rpc.on<RollAnswer>([this](HostId from, const RollAnswer& answer) { receive(from, answer); });
  hub.rpc.on<Diverged>([this](HostId from, const Diverged& diverged) { receive(from, diverged); });
  hub.rpc.on<Newcomer>([this](HostId, Newcomer) { meet_newcomer(); });
}

Status LoneVoters::check_mark() const {
  if (!TRY(hub_.env.disk().has(kDivergedMark))) return Done{};
  return fail(Errc::invalid, "node {} has diverged from its cluster. {}", node_of(hub_.self), kAdvice);
}

bool LoneVoters::is_outsider(HostId host) const { return node_of(host) != node_of(hub_.self); }

std::set<NodeId> LoneVoters::other_nodes() const {
  std::set<NodeId> others = hub_.lives.nodes_met();
  others.insert(hub_.options.directory->seeds().begin(), hub_.options.directory->seeds().end());
  others.erase(node_of(hub_.self));
  return others;
}

// A cluster that has shrunk to one node again has nobody to wait for. A disk that knows of no other node may
// be from before the growth, unless its catalogue has the removal of those that it awaits. A joiner's never
// is, though this thread may have shared no group with another node.
void LoneVoters::start() {
  started_at_ = hub_.env.now();
  awaits_peers_ = hub_.options.awaits_peers;
  if (const Directory* directory = hub_.options.directory) {
    const std::set<NodeId> others = other_nodes();
    if (std::ranges::all_of(others, [&](NodeId node) { return directory->is_removed(node); })) {
      has_shrunk_ = !others.empty();
      awaits_peers_ = awaits_peers_ && !directory->awaits_only_the_removed();
    }
  }
  if (std::ranges::any_of(hub_.replicas(), [](const auto& each) { return each.second->lone(); })) {
    begin_screening();
  } else if (std::ranges::any_of(hub_.replicas(), [](const auto& each) { return each.second->revived(); })) {
    hub_.rpc.screen([this](HostId from, Verb /*verb*/) {
      note_caller(from);
      return true;
    });
  }
}

void LoneVoters::note_caller(HostId from) {
  if (is_outsider(from) && !told_.contains(from)) callers_.insert(from);
}

void LoneVoters::ask_the_callers() {
  for (const HostId host : std::exchange(callers_, {})) {
    RollCall call{nonce_ + 1};
    for (const auto& [id, replica] : hub_.replicas()) {
      const Membership& members = replica->core().log().members();
      if (replica->revived() && !members.has(host))
        call.groups.push_back({id, members.version, replica->claim()});
    }
    if (call.groups.empty()) {
      told_.insert(host);
    } else {
      hub_.rpc.send(host, call);
    }
  }
}

void LoneVoters::begin_screening() {
  hub_.rpc.screen([this](HostId from, Verb verb) { return admits(from, verb); });
}

bool LoneVoters::admits(HostId from, Verb verb) {
  if (!divergence_.empty()) {
    if (is_outsider(from) && verb != Diverged::kVerb) hub_.rpc.send(from, Diverged{divergence_});
    return false;
  }
  note_caller(from);
  if (old_disk_ || !is_outsider(from) || answered_.contains(from) || verb == RollAnswer::kVerb) return true;
  const RollCall call = roll_call();
  if (call.groups.empty()) {
    answered_.insert(from);
    return true;
  }
  // A roll call is answered by one only the first time, or two hosts could call each other without end.
  if (met_.insert(from).second || verb != RollCall::kVerb) hub_.rpc.send(from, call);
  return verb == RollCall::kVerb;
}

RollCall LoneVoters::roll_call() const {
  RollCall call{nonce_};
  for (const auto& [id, replica] : hub_.replicas()) {
    if (replica->lone())
      call.groups.push_back({id, replica->core().log().members().version, replica->claim()});
  }
  return call;
}

// The other threads of a node also ask its first, which is the one that a cluster calls.
std::set<HostId> LoneVoters::unanswered() const {
  std::set<HostId> hosts = met_;
  if (const Directory* directory = hub_.options.directory) {
    for (const HostId host : directory->acquaintances()) hosts.insert(host);
  }
  if (lane_of(hub_.self) != 0) hosts.insert(host_id(node_of(hub_.self), 0));
  std::erase_if(hosts, [&](HostId host) { return answered_.contains(host); });
  return hosts;
}

void LoneVoters::ask() {
  if (phase_ != Phase::unasked) return;
  phase_ = Phase::asking;
  listen_until_ = hub_.env.now() + kListeningTime;
  if (!enforced("lone-voter-asks")) finish();
}

void LoneVoters::write_mark() {
  Disk& disk = hub_.env.disk();
  marked_ = disk.create(kDivergedMark) && disk.sync();
}

void LoneVoters::tick() {
  if (!divergence_.empty() && !marked_) write_mark();
  ask_the_callers();
  if (listening_ && hub_.env.now() >= started_at_ + kListeningTime) {
    listening_ = false;
    hub_.reconsider_doubts();
  }
  // An override waits for the nodes that an old disk has only now been told of.
  if (phase_ != Phase::asking && !old_disk_) return;
  const RollCall call = roll_call();
  if (call.groups.empty()) {
    if (phase_ == Phase::asking) phase_ = Phase::unasked;
    return;
  }
  for (const HostId host : unanswered()) hub_.rpc.send(host, call);
  consider();
}

void LoneVoters::meet_newcomer() {
  if (lane_of(hub_.self) != 0) return hub_.rpc.send(host_id(node_of(hub_.self), 0), Newcomer{});
  awaits_peers_ = false;
}

bool LoneVoters::needs_company() const {
  return lane_of(hub_.self) == 0 &&
         (hub_.lives.has_had_company() || (hub_.options.node.has_grown && !has_shrunk_) || awaits_peers_);
}

bool LoneVoters::has_heard_an_outsider() const {
  return std::ranges::any_of(answered_, [&](HostId host) { return is_outsider(host); });
}

Status LoneVoters::check_override(const Replica& replica) const {
  if (!replica.lone() || replica.core().sound()) return Done{};
  const auto refuse = [](const std::string& advice) {
    return fail(Errc::conflict, "this copy is from before the cluster grew, and may replace no later one: {}",
                advice);
  };
  if (const auto holder = holders_.find(replica.id()); holder != holders_.end())
    return refuse(fmt::format("node {} has one, and the nodes that are down can repair it", holder->second));
  if (replica.has_been_outgrown()) {
    const std::optional<Membership> listed =
        hub_.listed_after(replica.id(), replica.claim(), replica.core().log().members().version);
    const auto has_answered = [&](HostId host) { return !is_outsider(host) || answered_.contains(host); };
    if (listed && std::ranges::all_of(listed->voters, has_answered) &&
        std::ranges::all_of(unanswered(), has_answered))
      return Done{};
    return refuse("start the other nodes, with --replace if their disks are gone");
  }
  // The mark is made only once the disk has a record of another node.
  if (lane_of(hub_.self) == 0 && hub_.options.node.has_grown && !hub_.lives.knows_another_node() &&
      !has_heard_an_outsider())
    return refuse(fmt::format(
        "start the other nodes. If all their disks are gone, or only a copy of this folder has grown, "
        "delete the mark {}: see \"Failures\" in operations.md",
        hub_.options.node.growth_mark));
  return Done{};
}

void LoneVoters::consider() {
  if (phase_ != Phase::asking || !unanswered().empty()) return;
  const bool heard = has_heard_an_outsider();
  // A stranger may know as little as this disk does, so those who know better get their time to call.
  const Directory* directory = hub_.options.directory;
  const bool acquainted = directory != nullptr && !directory->acquaintances().empty();
  if ((heard && acquainted) || (hub_.env.now() >= listen_until_ && (heard || !needs_company()))) finish();
}

void LoneVoters::finish() {
  phase_ = Phase::cleared;
  hub_.reconsider_doubts();
}

std::string LoneVoters::waiting_for() const {
  std::set<NodeId> nodes;
  for (const HostId host : unanswered()) {
    if (is_outsider(host)) nodes.insert(node_of(host));
  }
  if (!nodes.empty()) return fmt::format("node {}", fmt::join(nodes, ", node "));
  return awaits_peers_ && has_shrunk_
             ? "a node of --join to call (leave that out if this is the only one left)"
             : "another node to call";
}

void LoneVoters::receive(HostId from, const RollCall& call) {
  RollAnswer answer{call.nonce};
  if (!is_outsider(from)) {
    answer.old_disk = old_disk_;
    if (phase_ == Phase::asking && !old_disk_) return;
  }
  for (const auto& [group, version, claim] : call.groups) {
    const Membership* known = hub_.committed_members(group);
    const bool is_later = known != nullptr && known->version > version;
    if (is_later) {
      answer.newer[group] = known->version;
    } else if (const std::optional<Membership> listed = hub_.listed_after(group, claim, version)) {
      answer.newer[group] = listed->version;
    } else {
      continue;
    }
    if (!is_later || hub_.tombstone(group) != nullptr) answer.lacking.insert(group);
  }
  hub_.rpc.send(from, answer);
}

void LoneVoters::receive(HostId from, const RollAnswer& answer) {
  if (answer.nonce == nonce_ + 1) {
    told_.insert(from);
    for (const auto& [group, version] : answer.newer) {
      Replica* replica = hub_.find(group);
      if (replica == nullptr || replica->lone()) continue;
      replica->hear_of_rival(from, version);
      if (version != kDissolved) replica->hear_of(version);
    }
  }
  if (answer.nonce != nonce_) return;
  if (answer.old_disk && !is_outsider(from)) know_disk_is_old();
  for (const auto& [group, version] : answer.newer) {
    Replica* replica = hub_.find(group);
    if (replica == nullptr) continue;
    if (version != kDissolved && is_outsider(from)) {
      replica->hear_of_growth(version);
      if (!answer.lacking.contains(group)) holders_[group] = node_of(from);
    }
    replica->hear_of(version);
  }
  answered_.insert(from);
  consider();
}

void LoneVoters::refute(const Replica& replica) {
  if (!replica.core().sound()) return know_disk_is_old();
  diverge_alone();
}

void LoneVoters::hear_of_expulsion() {
  const Directory* directory = hub_.options.directory;
  const auto serves_alone = [](const auto& each) {
    return each.second->lone() && each.second->core().sound();
  };
  if (directory != nullptr && directory->acquaintances().empty() &&
      std::ranges::any_of(hub_.replicas(), serves_alone))
    diverge_alone();
}

void LoneVoters::diverge_alone() {
  diverge(
      fmt::format("node {} was started from an old copy of its disk, and went on alone", node_of(hub_.self)));
}

void LoneVoters::know_disk_is_old() {
  if (std::exchange(old_disk_, true)) return;
  spdlog::warn("this disk is from before the cluster grew: its replicas will be repaired from the others");
  // An earlier life may have found that out. Another new name would undo the repairs made since.
  if (std::ranges::any_of(hub_.replicas(), [](const auto& each) {
        return each.second->lone() && !each.second->core().lost_data();
      })) {
    hub_.lives.renew_disk();
  }
}

void LoneVoters::receive(HostId from, const Diverged& diverged) {
  if (!is_outsider(from)) return diverge(diverged.why);
  if (reported_.insert(from).second) spdlog::error("{}", diverged.why);
  report_ = diverged.why;
  reported_at_ = hub_.env.now();
}

std::string LoneVoters::report() const { return hub_.env.now() < reported_at_ + kReportTime ? report_ : ""; }

void LoneVoters::diverge(std::string why) {
  if (!divergence_.empty()) return;
  divergence_ = why.ends_with(kAdvice) ? std::move(why) : fmt::format("{}. {}", why, kAdvice);
  spdlog::error("{}", divergence_);
  begin_screening();
  write_mark();
  for (uint8_t lane = 0; lane < hub_.options.lanes; ++lane) {
    if (lane != lane_of(hub_.self)) hub_.rpc.send(host_id(node_of(hub_.self), lane), Diverged{divergence_});
  }
}

}  // namespace varde::replica
