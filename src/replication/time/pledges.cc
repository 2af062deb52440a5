#include "replication/time/pledges.h"

#include "base/rules.h"
#include "replication/group/hub.h"

namespace varde::replica {
namespace {

constexpr Duration kAskingGap = 100ms;

template <class... Kinds>
bool is_any_of(const raft::Message& message) {
  return (std::holds_alternative<Kinds>(message.body) || ...);
}

bool hands_over(const raft::Message& message) {
  const auto* resigned = std::get_if<raft::Resigned>(&message.body);
  return resigned != nullptr && resigned->successor != kNoHost;
}

bool admits(const raft::Message& message) {
  const auto* append = std::get_if<raft::Append>(&message.body);
  return append != nullptr && append->admission;
}

}  // namespace

Pledges::Pledges(Hub& hub, Replica& replica, raft::Core& core)
    : hub_(hub), replica_(replica), core_(core), floor_(hub.ceilings.inherited()) {}

Timestamp Pledges::floor() {
  if (given_to_ != kNoHost && given_.term < core_.term())
    floor_ = std::max(floor_, hub_.ceilings.withdraw(std::exchange(given_to_, kNoHost), given_.name));
  return floor_;
}

void Pledges::add_to(RaftMessage& message, HostId to) {
  const raft::Message& inner = message.message;
  if (const BulletinRecord& bulletin = hub_.bulletin.newest();
      bulletin.revision != 0 && (is_any_of<raft::Vote>(inner) || admits(inner)))
    message.bulletin = bulletin;
  const Timestamp own_floor = floor();
  if (is_any_of<raft::Vote>(inner) || hands_over(inner)) {
    message.floor = own_floor;
  } else if (admits(inner)) {
    // It may have forgotten what it promised.
    message.floor = std::max(own_floor, hub_.ceilings.most_asked());
  } else if (is_any_of<raft::Appended, raft::Rejected, raft::Confirmed>(inner) &&
             inner.term == core_.term() && core_.sound() && !core_.blank()) {
    given_to_ = to;
    given_ = {core_.term(), hub_.ceilings.pledge_to(to)};
    message.pledge = given_.name;
  }
}

void Pledges::hear(HostId from, const RaftMessage& message) {
  const raft::Message& inner = message.message;
  if (message.bulletin) hub_.bulletin.post(*message.bulletin);
  if (message.pledge != 0 && inner.term == core_.term() && held_from(from) != message.pledge) {
    held_[from] = {inner.term, message.pledge};
    hub_.quorums.forget();
  }
  // It reads no more, and its message has brought this host's clock above all that it did read.
  if (hands_over(inner) && inner.term == core_.term() && from == core_.leader()) {
    given_to_ = kNoHost;
    floor_ = kNever;
    after_handover_ = raft::next(inner.term);
  }
  // The voter may have been asked before it heard of the handover.
  if (!is_any_of<raft::Vote>(inner) || inner.term != after_handover_)
    floor_ = std::max(floor_, message.floor);
  if (!core_.sound() && (admits(inner) || is_any_of<raft::Vote>(inner))) hub_.ceilings.log(floor_);
}

void Pledges::log_clock() { hub_.ceilings.log(); }

bool Pledges::try_to_reach_floor() {
  return hub_.rpc.clock().try_to_reach(enforced("floor-of-votes") ? floor() : kNever);
}

uint64_t Pledges::held_from(HostId voter) const {
  const auto held = held_.find(voter);
  return held != held_.end() && held->second.term == core_.term() ? held->second.name : 0;
}

void Pledges::ask_again() {
  if (!core_.leading() || hub_.env.now() < ask_at_) return;
  ask_at_ = hub_.env.now() + kAskingGap;
  core_.announce();
  hub_.flush_soon(replica_);
}

bool Pledges::cover(Timestamp at) {
  const Cover cover =
      cover_of(hub_, core_.log().members(), [&](HostId voter) { return held_from(voter); }, at);
  if (cover == Cover::lacks_a_pledge) ask_again();
  return cover == Cover::enough;
}

Cover cover_of(Hub& hub, const Membership& members, FunctionRef<uint64_t(HostId)> held_from, Timestamp at) {
  hub.rpc.clock().observe(at);
  const Timestamp own = hub.ceilings.own(at);
  Cover lack = Cover::lacks_a_promise;
  const bool covered = members.is_majority([&](HostId voter) {
    if (voter == hub.self) return at <= own;
    const Promise promise = hub.ceilings.promise_of(voter, at);
    if (promise.ceiling < at) return false;
    const bool binds = held_from(voter) == promise.pledge;
    if (!binds) lack = Cover::lacks_a_pledge;
    return binds;
  });
  return covered ? Cover::enough : lack;
}

}  // namespace varde::replica
