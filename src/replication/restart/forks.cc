// How a group begets another. replication/README.md has the argument.
#include <spdlog/spdlog.h>

#include "replication/group/hub.h"

namespace varde::replica {
namespace {

constexpr Duration kForkGrace = 1s;
constexpr size_t kForksRemembered = 256;

}  // namespace

void Replica::fork(GroupId child, const std::function<std::unique_ptr<Machine>(Group&)>& make) {
  remember_fork(applied_ + 1, child);
  Replica* existing = hub_.find(child);
  const bool has_state =
      existing != nullptr && (existing->base_.checkpoint || existing->machine_ ||
                              existing->applied_ > raft::kGenesis.index || existing->is<Leaving>());
  if (has_state || hub_.tombstone(child) != nullptr || !members_.has(hub_.self)) {
    Replica unused(hub_, BallotRecord{child});
    make(unused);
    if (has_state && !existing->has_committed()) existing->parent_token_ = dependants_;
    // News of the child has overtaken its fork. If it is already gone, its heirs may be in doubt.
    const bool is_in_doubt = has_state && existing->is_new_here_ && !existing->core_.sound();
    if (is_in_doubt || hub_.tombstone(child) != nullptr) missed_forks_.emplace(applied_ + 1, child);
    return;
  }
  replay_due_ = applied_ + 1;
  if (serving()) core_.announce();
  hub_.flush_soon(*this);  // Before the child, so that followers fork before they hear of it.
  hub_.find_or_add(child).inherit(*this, make);
}

void Replica::inherit(Replica& parent, const std::function<std::unique_ptr<Machine>(Group&)>& make) {
  const raft::EntryId fork = parent.core_.log().id(parent.applied_ + 1);
  // This host can have forgotten promises to the child only if the parent's doubt goes back to the fork.
  if (is_new_here_ && fork.index > parent.core_.ballot().fresh_after) {
    sound_in_ = parent.sound_in_;
    if (parent.core_.sound()) core_.trust();
  }
  spdlog::debug("shard {}: forked from shard {}", id_, parent.id_);
  hear_of_overrides(parent.overrides_);
  adopt({raft::kGenesis, parent.members_});
  try {
    take_machine(make(*this));
  } catch (const Damaged&) {
    core_.lose_state();
    throw;
  }
  parent_token_ = parent.dependants_;
  forked_at_ = hub_.env.now();
  want_checkpoint();
  weigh_doubt();
  // Only one host ever leads the term of the fork, and it applies the fork only once while it does.
  if (parent.core_.leading() && parent.core_.term() == fork.term) {
    core_.lead_first_term();
  } else if (parent.core_.leading()) {
    core_.campaign();
  }
  replay_forks();
}

// A child that is dismissed has committed elsewhere. If it was merged back, it stays until the parent here
// has caught up, so the parent must not wait for it to go.
void Replica::release_parent() {
  if (!parent_token_ || !base_.checkpoint || !(has_committed() || is_dismissed())) return;
  parent_token_.reset();
  if (core_.leading()) core_.announce();  // The followers' parents wait for the same news.
  replay_due_ = std::max(replay_due_, raft::kGenesis.index + 1);
  hub_.budget.review_soon();
}

void Replica::ask_to_be_forked_again() {
  if (machine_ || base_.checkpoint) return;
  for (const auto& [id, parent] : hub_.replicas()) {
    if (parent->dependants_ == parent_token_)
      parent->report_damage(fmt::format("shard {} must be made from it again", id_));
  }
}

void Replica::remember_fork(raft::Index index, GroupId child) {
  forks_.emplace(index, child);
  if (forks_.size() > kForksRemembered) forks_.erase(forks_.begin());
}

void Replica::tell_forks(HostId host) const {
  if (!forks_.empty()) hub_.rpc.send(host, Forks{id_, forks_});
}

void Replica::learn(const Forks& forks) {
  for (const auto& [index, child] : forks.children) {
    remember_fork(index, child);
    missed_forks_.emplace(index, child);
  }
  trust_missed_forks();
}

// As in inherit(), this host can have promised nothing to a child that is younger than the parent's doubt.
void Replica::trust_missed_forks() {
  if (missed_forks_.empty() || !(core_.sound() || note_holds())) return;
  for (const auto& [index, child] : std::exchange(missed_forks_, {})) {
    const std::vector<GroupId> heirs = hub_.heirs_of(child);
    if (index <= core_.ballot().fresh_after || heirs.empty()) continue;
    // Only once: from now on the child may make promises, and only the note can speak for those.
    core_.use_up_freshness(index);
    write_ballot();
    for (const GroupId heir : heirs) hub_.find_or_add(heir).trust_as_young(*this);
  }
}

// Its children are younger still, also if a barrier has since ended its own doubt.
void Replica::trust_as_young(const Replica& parent) {
  if (!is_new_here_) return;
  if (trust()) {
    if (core_.blank()) sponsors_.voters = parent.known_members().voters;
    write_ballot();  // In one batch with the parent's, which has used up its freshness.
    learn(Forks{id_, forks_});
  }
  for (const auto& [index, id] : forks_) {
    Replica* child = hub_.find(id);
    if (child == nullptr) continue;
    if (!child->core_.sound()) {
      core_.use_up_freshness(index);
      write_ballot();
    }
    child->trust_as_young(*this);
  }
}

void Replica::replay_forks() {
  while (machine_ && is<Staying>() && applied_ < std::min(replay_to_, core_.commit())) {
    guarded([&] { apply_next(); });
  }
}

bool Replica::just_forked() const { return forked_at_ && hub_.env.now() < *forked_at_ + kForkGrace; }

}  // namespace varde::replica
