#include <ranges>
#include <utility>

#include "base/rules.h"
#include "replication/raft/core.h"
#include "replication/raft/steps.h"

namespace varde::raft {
namespace {

constexpr uint32_t kElectionTicks = 3;  // Doubles with each failed campaign, so that slow disks still elect.
constexpr uint32_t kMostDoublings = 3;
constexpr uint32_t kReluctantTicks = 20;
constexpr uint64_t kTermsThatMayBeForgotten = 1 << 16;
constexpr uint64_t kLongBacklogBytes = 16 << 20;

// The end of a joint membership may have reached only a voter that it makes a standby. That one cannot stand,
// and the others may need its vote. The joint membership is committed, so every later commit is on a majority
// of the new half. A candidate that holds it needs such a majority too.
bool leaves_it_to_the_new_half(const Log& log, HostId self, EntryId candidates_last) {
  if (log.members().votes(self) || log.members_index() <= log.start().index) return false;
  const Index joint = std::max(log.earlier_members_index(), log.start().index);
  return std::ranges::count(log.members_at(joint).leaving, self) > 0 &&
         candidates_last >= EntryId{log.id(log.members_index()).term, joint};
}

}  // namespace

bool Core::could_win() const {
  const Membership& members = log_.members();
  const auto present = [&](HostId voter) { return voter == self_ || reachable_(voter); };
  if (inheritance_) return std::ranges::all_of(std::views::keys(inheritance_->electors), present);
  if (!members.votes(self_)) return false;
  if (sound()) return members.is_majority(present);
  return clearance_.may_end && clearance_.may_stand && !(lost_data() && members.voters.size() == 1) &&
         std::ranges::all_of(members.voters, present);
}

void Core::inherit(Inheritance inheritance) {
  inheritance_ = std::move(inheritance);
  campaigns_ = 0;
  become_follower();
}

void Core::disinherit() {
  inheritance_.reset();
  become_follower();
}

bool Core::unready() const {
  return reluctant_ || stateless_ || log_.bytes(applied_, commit_) > kLongBacklogBytes;
}

// When a leader is lost all its followers campaign at once, and this order spares them a split vote. It
// varies with the group and its log, so that the groups of a dead host spread over the survivors.
bool Core::outranks(HostId rival, EntryId rival_last) const {
  const auto rank = [&](HostId host, EntryId last) {
    const uint64_t ticket = static_cast<uint64_t>(last.index) << 32 | static_cast<uint32_t>(host);
    return std::pair(last, Random(ticket ^ lot_).next());
  };
  return rank(self_, log_.last()) > rank(rival, rival_last);
}

void Core::wait_to_campaign() {
  const uint32_t ticks = kElectionTicks << std::min(campaigns_, kMostDoublings);
  ticks_to_campaign_ = ticks + random_.below(ticks) + (unready() ? kReluctantTicks : 0);
}

void Core::lose_leader() {
  become_follower();
  if (!unready()) campaign();
}

void Core::campaign() {
  if (leading()) return;
  if (could_win()) return start_round(/*trial=*/true);
  become_follower();
}

void Core::start_round(bool trial, uint64_t terms_skipped) {
  Candidate candidate{.trial = trial, .round = random_.next() | 1, .votes = {{self_, vote(0, true)}}};
  if (trial) {
    wait_to_campaign();
    ++campaigns_;
  } else {
    if (auto* before = std::get_if<Candidate>(&role_)) candidate.trial_votes = std::move(before->votes);
    enter_term(next(Term{static_cast<uint64_t>(term()) + terms_skipped}));
    ballot_.vote = self_;
    ticks_to_campaign_ += kElectionTicks;  // Two disks must sync.
  }
  role_ = std::move(candidate);
  for (const HostId voter : log_.members().voters) {
    if (voter != self_) request_vote(voter);
  }
  if (trial) {
    for (const HostId learner : possible_tiebreakers(log_.members())) request_vote(learner);
  }
  tally();
}

void Core::request_vote(HostId to) {
  const auto& candidate = std::get<Candidate>(role_);
  (candidate.trial ? effects_.send : effects_.send_when_durable)
      .push_back({to, {term(), RequestVote{candidate.trial, candidate.round, log_.last()}}});
}

void Core::answer_trial(HostId from, Term term, const RequestVote& request) {
  // Its log shows a later leader. Ours may never hear of that, if the members that it knows are gone or
  // blank.
  if (leader() != kNoHost) observe(request.last.term);
  if (leading()) probe(from);
  if (from == leader() && term >= this->term()) become_follower();
  // A learner cannot stand, so its longer log must hold up nobody.
  const bool long_enough =
      request.last >= log_.last() || std::ranges::count(log_.members().learners, self_) > 0;
  bool granted = leader() == kNoHost && term >= this->term() && long_enough;
  if (const auto* rival = std::get_if<Candidate>(&role_); rival != nullptr && sound()) {
    // Campaigns before the rival's first do not count, or the last host to miss a leader would inherit all.
    const bool first_try = !std::exchange(met_a_rival_, true) || campaigns_ <= 1;
    if (first_try ? outranks(from, request.last) : request.last < log_.last()) {
      granted = false;
      if (rival->trial) request_vote(from);  // It may have refused while it still had a leader.
    } else if (granted && rival->trial && !outranks(from, request.last)) {
      become_follower();
    }
  }
  send(from, vote(request.round, granted));
}

void Core::handle(HostId from, const RequestVote& request) {
  const bool unspent = ballot_.vote == from || (ballot_.vote == kNoHost && leader() == kNoHost);
  if (!unspent || (request.last < log_.last() && !leaves_it_to_the_new_half(log_, self_, request.last)))
    return;
  ballot_.vote = from;
  effects_.write_ballot = true;
  if (leader() == kNoHost) {
    campaigns_ = std::max(campaigns_, 1U);
    become_follower();
  }
  effects_.send_when_durable.push_back({from, {term(), vote(request.round, true)}});
}

void Core::handle(HostId from, const Vote& vote) {
  auto* candidate = std::get_if<Candidate>(&role_);
  if (candidate == nullptr || vote.round != candidate->round) return;
  spurned_ = !vote.granted;
  if (!vote.granted) return;
  if (!candidate->trial && vote.doubt != kSound) {
    // The other votes cover a doubt only if they were asked for after it began.
    const auto before = candidate->trial_votes.find(from);
    if (before == candidate->trial_votes.end() || before->second.doubt != vote.doubt) return;
  }
  candidate->votes[from] = vote;
  tally();
}

void Core::tally() {
  const auto& candidate = std::get<Candidate>(role_);
  const auto voted_and = [&](auto property) {
    return [&candidate, property](HostId voter) {
      const auto cast = candidate.votes.find(voter);
      return cast != candidate.votes.end() && property(voter, cast->second);
    };
  };
  const auto is_sound = [](HostId /*voter*/, const Vote& cast) { return cast.doubt == kSound; };
  const auto has_new_disk = [&](HostId voter, const Vote& cast) {
    return cast.disk != log_.members().disk_of(voter);
  };
  const auto has_lost_data = [&](HostId voter, const Vote& cast) {
    return cast.doubt != kSound && has_new_disk(voter, cast) && enforced("vote-of-one-disk");
  };
  const auto agrees = [&](HostId host) { return candidate.votes.contains(host); };
  const bool unanimous =
      std::ranges::all_of(log_.members().voters, agrees) &&
      !log_.members().is_majority_of_a_half(voted_and(has_lost_data)) &&
      (!candidate.trial || std::ranges::all_of(possible_tiebreakers(log_.members()), agrees)) &&
      (sound() || could_win());
  const auto has_elected = [&](const auto& elector) {
    return agrees(elector.first) && candidate.votes.at(elector.first).disk == elector.second;
  };
  const bool won = inheritance_ ? std::ranges::all_of(inheritance_->electors, has_elected)
                                : unanimous || (sound() && log_.members().is_majority(voted_and(is_sound)));
  if (!won) return;
  // An heir must not be outbid by a copy that was given up, and returns with a term that nobody remembers.
  if (candidate.trial && inheritance_)
    return start_round(/*trial=*/false, inheritance_->electors.size() > 1 ? kTermsThatMayBeForgotten : 0);
  if (candidate.trial) {
    // Before format 5, an override made empty voters sound. They must not outvote the survivor.
    const bool overruled =
        log_.members().majority() > 1 && log_.members().is_majority_of_a_half(voted_and(has_new_disk));
    const auto objects = [&](HostId voter) {
      return !agrees(voter) && (reachable_(voter) || disk_ != log_.members().disk_of(self_));
    };
    if (overruled && std::ranges::any_of(log_.members().voters, objects)) return;
    return start_round(/*trial=*/false, overruled ? kTermsThatMayBeForgotten : 0);
  }
  if (!sound()) end_doubt(log_.last().index);
  become_leader(unanimous || inheritance_ ? std::map(candidate.votes) : std::map<HostId, Vote>{});
}

}  // namespace varde::raft
