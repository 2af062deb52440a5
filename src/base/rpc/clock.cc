#include "base/rpc/clock.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

namespace varde {
namespace {

constexpr Duration kReviewPeriod = 10ms;
constexpr Duration kLeastLeap = 100ms, kLongLeap = 1s;
constexpr Duration kLeastStep = 1ms, kOldestRise = 1min;
constexpr size_t kMostBursts = 128;
constexpr Duration kOldestReading = 30s;  // Outlasts the longest rest between heartbeats.
constexpr Duration kPatienceForAMajority = 1s;
constexpr Duration kPatienceInADispute = 4s;  // On top of that.
constexpr Duration kAgreement = 500ms;
// Before any cluster's time, and late enough that spans can be taken from it.
constexpr Timestamp kLongAgo = kNever + 365 * 24h;

}  // namespace

ClusterClock::ClusterClock(Env& env, NodeId self)
    : env_(env),
      self_(self),
      last_(std::min(env.wall_clock(), kLongAgo)),
      read_at_(env.now()),
      review_at_(read_at_),
      reviewed_at_(read_at_) {}

void ClusterClock::set_terms(Terms terms) {
  if (terms == terms_) return;
  // A lead rises when wall clocks have been set back, and these may have been read before that.
  if (terms.lead > std::exchange(terms_, terms).lead) others_.clear();
  review_at_ = Instant::min();
}

ClockReading ClusterClock::reading() {
  const std::optional<Duration> agreed = lead();
  return {last_, Duration(raw(last_) - raw(env_.wall_clock())), agreed, guess_since_};
}

std::optional<Duration> ClusterClock::lead() {
  const Duration present = offset_of(now());
  return agreed_ ? std::optional(present - *agreed_) : std::nullopt;
}

Duration ClusterClock::offset_of(Timestamp time) const {
  return Duration(raw(time)) - read_at_.time_since_epoch();
}

// The reading has been on its way for no longer than this clock is ahead of it.
ClusterClock::Offset ClusterClock::offset_of(Timestamp clock, Duration lead) const {
  return {offset_of(clock - lead), offset_of(std::max(clock, last_) - lead), read_at_};
}

// The clocks that had strayed the same way may have been put right since they were read. They must be heard
// again, or a majority could be made of clocks that were never wrong together.
void ClusterClock::mind_step(Offset from, Offset to) {
  const bool rose = to.least > from.most + kAgreement, fell = to.most < from.least - kAgreement;
  if (!agreed_ || !(rose || fell)) return;
  std::erase_if(others_, [&](const auto& other) {
    return rose ? other.second.least > *agreed_ + kAgreement : other.second.most < *agreed_ - kAgreement;
  });
}

void ClusterClock::hear(NodeId node, const ClockReading& reading) {
  if (node != self_ && (now() <= reading.clock + kLongLeap || !was_set_)) {
    const Offset offset = offset_of(reading.clock, reading.own_lead);
    if (const auto known = others_.find(node); known != others_.end()) mind_step(known->second, offset);
    others_[node] = offset;
  }
  if (!agreed_) review();
  if (!agreed_) hear_majority(reading);
}

void ClusterClock::hear_majority(const ClockReading& reading) {
  if (!reading.agreed_lead || now() > reading.clock + kLongLeap) return;
  agree_on(offset_of(reading.clock, *reading.agreed_lead));
  guess_since_ = reading.guess_since;
}

bool ClusterClock::try_to_reach(Timestamp floor) {
  now();
  if (!was_set_) {
    if (!set_alone_at_) set_alone_at_ = read_at_ + kPatienceForAMajority;
    std::vector<Duration> heard{offset_of(env_.wall_clock())};
    for (const auto& [node, offset] : others_) heard.push_back(offset.least);
    const auto [slowest, fastest] = std::ranges::minmax(heard);
    if (read_at_ < *set_alone_at_ + (fastest > slowest + kAgreement ? kPatienceInADispute : 0s)) return false;
    // A clock that is behind the time on the disks is known to be wrong, and must not hold the others back.
    const Duration past = offset_of(last_) - terms_.least_lead - kLongLeap;
    const auto date = [&] { return last_ - std::min(terms_.lead, Duration(raw(last_))); };
    const Timestamp earliest = date();
    agree_among(std::ranges::count_if(heard, [&](Duration offset) { return offset >= past; }));
    agree_on({slowest, fastest});
    guess_since_ = earliest;
    is_keeping_guess_ = bool(keep_guess_);
    if (keep_guess_) keep_guess_({earliest, date(), read_at_});
  }
  if (is_keeping_guess_) return false;
  // A floor that is further ahead comes from format 3, or from clocks that have been set back.
  const bool is_near = floor <= last_ + kFurthestCeiling;
  if (is_near && floor > last_ + std::max<Duration>(kLargestDebt - debt_, 0s)) return false;
  observe(floor);
  return true;
}

std::vector<ClusterClock::Rise> ClusterClock::rises() const {
  std::vector<Rise> rises;
  if (!agreed_) return rises;
  const auto lead_at = [&](Timestamp time, Instant instant) {
    return Duration(raw(time)) - instant.time_since_epoch() - *agreed_;
  };
  for (const auto& [from, to, began, ended] : bursts_) {
    if (to > from + kLeastLeap + (ended - began) && read_at_ < ended + kOldestRise)
      rises.push_back({from, to, lead_at(from, began), lead_at(to, ended)});
  }
  return rises;
}

void ClusterClock::follow(Timestamp seen) {
  // The wall clocks may have leapt too, or this host may have been suspended.
  if (was_set_ && seen > last_ + kLongLeap) {
    others_.clear();
    agreed_.reset();
  }
  if (seen > last_ + kReviewPeriod) review_at_ = Instant::min();
  jump_to(seen);
}

void ClusterClock::note_step(Timestamp to) {
  // After a start or a pause it only catches up, and cannot tell when the others leapt.
  if (!was_set_ || read_at_ < woke_at_ + kLongLeap) return bursts_.clear();
  if (bursts_.empty() || read_at_ > bursts_.back().began + kLeastLeap) {
    if (!bursts_.empty() && bursts_.back().to <= bursts_.back().from + kLeastLeap) bursts_.pop_back();
    if (bursts_.size() == kMostBursts) bursts_.erase(bursts_.begin());
    bursts_.push_back({.from = last_, .began = read_at_});
  }
  bursts_.back().to = to;
  bursts_.back().ended = read_at_;
}

void ClusterClock::jump_to(Timestamp to) {
  if (to > last_ + kLeastStep) note_step(to);
  if (to > last_ + kLeastLeap) {
    if (last_ > leap_.to + kLongLeap) leap_ = {.from = last_, .at_start = !was_set_};
    leap_.to = to;
  }
  last_ = to;
}

void ClusterClock::review() {
  const Duration own = offset_of(env_.wall_clock());
  mind_step(std::exchange(own_, {own, own}), {own, own});
  review_at_ = read_at_ + kReviewPeriod;
  if (read_at_ > std::exchange(reviewed_at_, read_at_) + kLongLeap) woke_at_ = read_at_;
  std::erase_if(others_, [&](const auto& other) { return other.second.heard + kOldestReading < read_at_; });
  hears_a_majority_ =
      others_.size() >= terms_.nodes / 2 && agree_among(std::max(terms_.nodes, others_.size() + 1));
  if (hears_a_majority_) guess_since_.reset();
  count_debt();
}

void ClusterClock::count_debt() {
  debt_ = agreed_ ? std::max<Duration>(offset_of(last_) - *agreed_ - terms_.lead, 0s) : 0s;
}

bool ClusterClock::agree_among(size_t nodes) {
  const Duration own = offset_of(env_.wall_clock());
  boost::container::small_vector<Duration, 32> least{own}, most{own};
  for (const auto& [node, offset] : others_) {
    least.push_back(offset.least);
    most.push_back(offset.most);
  }
  const auto minority = static_cast<ptrdiff_t>(nodes / 2);
  const auto reached = least.begin() + minority, not_passed = most.begin() + minority;
  std::nth_element(least.begin(), reached, least.end(), std::greater());
  std::nth_element(most.begin(), not_passed, most.end());
  if (const Duration behind = *reached + terms_.least_lead - offset_of(last_); behind > 0s)
    jump_to(last_ + behind);
  const bool agree = *not_passed <= *reached + kAgreement;
  if (agreed_ || agree) agree_on({*reached, std::max(*reached, *not_passed)});
  return agree;
}

// Where the clocks that were heard disagree, what was known before decides.
void ClusterClock::agree_on(Offset offset) {
  agreed_ = std::clamp(agreed_.value_or(offset_of(last_) - terms_.lead), offset.least, offset.most);
  if (!std::exchange(was_set_, true)) woke_at_ = read_at_;
  count_debt();
}

}  // namespace varde
