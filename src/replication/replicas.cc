#include "replication/replicas.h"

#include <fmt/format.h>

#include "replication/group/hub.h"

namespace varde {
namespace {

constexpr Duration kRetireLimit = 4s;
constexpr Duration kRetirePoll = 10ms;

// It has no leader, but a voter refuses it, and another is out of its reach.
bool is_cut_off(const replica::Hub& hub, const replica::Replica& replica) {
  return replica.core().spurned() &&
         !std::ranges::all_of(replica.members().voters, [&](HostId voter) { return hub.peers.alive(voter); });
}

}  // namespace

Replicas::Replicas(Rpc& rpc, FilePool& files, ReplicaOptions options, Factory factory)
    : hub_(std::make_unique<replica::Hub>(rpc, files, std::move(options), std::move(factory))) {}

Replicas::~Replicas() = default;

Status Replicas::recover() { return hub_->recover(); }

bool Replicas::disk_was_empty() const { return hub_->disk_was_empty(); }

const std::string& Replicas::divergence() const { return hub_->lone_voters.divergence(); }

void Replicas::diverge(std::string why) { hub_->lone_voters.diverge(std::move(why)); }

void Replicas::hear_of_expulsion() { hub_->lone_voters.hear_of_expulsion(); }

std::string Replicas::warning() const {
  std::vector<std::string> findings;
  if (!hub_->lives.finding().empty()) findings.emplace_back(hub_->lives.finding());
  if (hub_->stats.damaged > 0)
    findings.emplace_back("its disk has returned errors or bad blocks, and may need replacing");
  if (std::string kept = hub_->aside.warning(); !kept.empty()) findings.push_back(std::move(kept));
  if (std::string lack = hub_->options.node.shortage(); !lack.empty()) findings.push_back(std::move(lack));
  if (!hub_->lone_voters.report().empty())
    findings.push_back("it has heard that " + hub_->lone_voters.report());
  return fmt::to_string(fmt::join(findings, "; "));
}

void Replicas::note_company(HostId peer) { hub_->lives.note_company(peer); }

void Replicas::meet_newcomer() { hub_->lone_voters.meet_newcomer(); }

void Replicas::found(GroupId group, std::vector<HostId> voters, Checkpoint initial) {
  const Membership members{1, std::move(voters)};
  VARDE_CHECK(members.votes(hub_->self));
  if (hub_->tombstone(group) != nullptr) return;
  replica::Replica& replica = hub_->find_or_add(group);
  if (replica.core().blank()) replica.found(members, std::move(initial));
}

void Replicas::for_each(FunctionRef<void(Group&, Machine*)> visit) {
  for (const auto& [id, replica] : hub_->replicas()) visit(*replica, replica->machine());
}

Group* Replicas::find(GroupId group) { return hub_->find(group); }

Task<Result<Loan>> Replicas::borrow(GroupId group, HostId leader) {
  return hub_->snapshots.borrow(group, leader);
}

std::string Replicas::trouble() const { return hub_->budget.disk_trouble().value_or(Error{}).detail; }

std::vector<GroupId> Replicas::waiting() const {
  std::vector<GroupId> groups;
  for (const replica::Replica* replica : hub_->restless()) {
    const GroupId id = replica->id();
    const bool unrecorded = replica->votes_for_another_disk();
    const raft::Core& core = replica->core();
    const bool cut_off = is_cut_off(*hub_, *replica);
    const bool left_behind =
        core.leader() == kNoHost && hub_->listed_after(id, replica->claim(), core.log().members().version);
    if (!core.sound() || replica->machine() == nullptr || core.wants_snapshot() || unrecorded || cut_off ||
        left_behind)
      groups.push_back(id);
  }
  return groups;
}

Reach Replicas::reach() const {
  if (hub_->rpc.cluster_format() < kReachFormat) return {};
  Reach reach{hub_->links.broken(), hub_->laggards.behind()};
  for (const replica::Replica* replica : hub_->restless())
    reach.cut_off += replica->core().sound() && is_cut_off(*hub_, *replica) ? 1 : 0;
  return reach;
}

bool Replicas::is_walled_in() const { return hub_->peers.is_walled_in(); }

bool Replicas::would_suit(GroupId group, HostId heir) const {
  const replica::Replica* replica = hub_->find(group);
  return replica != nullptr && replica->would_suit(heir);
}

std::optional<double> Replicas::load_of_heir(GroupId group, HostId voter) const {
  const replica::Replica* replica = hub_->find(group);
  if (replica == nullptr || !replica->serving() || !replica->core().lag(voter) ||
      !replica->would_suit(voter) || hub_->peers.fitness(voter) != replica::Fitness::fit)
    return std::nullopt;
  return hub_->peers.load(voter);
}

Quorums& Replicas::quorums() { return hub_->quorums; }

Vitals& Replicas::vitals() { return hub_->vitals; }

replica::Bulletin& Replicas::bulletin() { return hub_->bulletin; }

ReplicaStats Replicas::stats() const {
  ReplicaStats stats = hub_->stats;
  stats.replicas = hub_->replicas().size();
  for (const auto& [id, replica] : hub_->replicas()) {
    stats.leading += replica->core().leading() ? 1 : 0;
    stats.unproven += (replica->revived() || replica->core().blank()) && !replica->core().sound() ? 1 : 0;
    stats.sealed += hub_->custody.is_spent(*replica) ? 0 : 1;
  }
  stats.log_bytes = hub_->wal.disk_bytes();
  stats.silences = hub_->peers.silences();
  stats.log_memory_bytes = hub_->budget.log_memory_bytes();
  stats.log_syncs = hub_->wal.syncs();
  return stats;
}

Task<> Replicas::retire() {
  hub_->retire();
  const Instant deadline = hub_->env.now() + kRetireLimit;
  for (bool busy = true; busy && hub_->env.now() < deadline;) {
    busy = false;
    for (const auto& [id, replica] : hub_->replicas()) {
      // A successor may need this host's vote.
      const bool electing = replica->leader() == kNoHost && !replica->core().quiet();
      busy |= replica->abdicate() || electing;
    }
    if (busy) co_await sleep(hub_->env, kRetirePoll);
  }
  hub_->wal.cap();
}

Task<> Replicas::seal() { return hub_->custody.seal(); }

Task<Result<uint64_t>> Replicas::overrule(NodeId node) { return hub_->overrides.overrule(node); }

Task<std::set<NodeId>> Replicas::awaited_nodes(std::set<NodeId> down) {
  return hub_->overrides.awaited_nodes(std::move(down));
}

}  // namespace varde
