// Grants, beneath which followers answer searches.
#include "base/rules.h"
#include "shard/leader/leader.h"
#include "shard/read/standing_grants.h"

namespace varde {
namespace {

constexpr Duration kGrantPatience = 100ms;  // A follower must not take a slow split for a silent leader.
// A popular shard gives grants unasked, so that its followers can go on if the leader dies.
constexpr uint32_t kSearchesToAGrant = 32;
constexpr Duration kUnaskedGap = 100ms;
// Each search at a follower reads the list, so its last entry stands for any further parts.
constexpr size_t kMostUnsettled = 256;

std::optional<GridBox> bounds_on_the_map(const Pending& pending) {
  if (pending.part->landing && enforced("grant-landings")) return kEverywhere;
  std::optional<GridBox> bounds;
  for (const Touch& touch : pending.touches) {
    if (touch.row.layer != live_layer(touch.row.layer.collection)) continue;
    for (const std::optional<GridBox>& box : {touch.before, touch.after}) {
      if (box) bounds = bounds.value_or(*box).merged(*box);
    }
  }
  return bounds;
}

}  // namespace

std::optional<Grant> Leader::grant() {
  const Timestamp until = clock_.now();
  if (!tenure_.under_ceiling(until)) return std::nullopt;
  if (enforced("grant-lock")) concurrency_.lock_all(until);
  Grant grant{group_.id(), ledger().keys, until, group_.applied_index()};
  for (const Pending& pending : concurrency_.pending()) {
    const Timestamp earliest = std::min(pending.window.earliest, until);
    if (grant.unsettled.size() == kMostUnsettled) {
      grant.unsettled.back() = {std::min(grant.unsettled.back().earliest, earliest), kEverywhere};
    } else if (const std::optional<GridBox> bounds = bounds_on_the_map(pending)) {
      grant.unsettled.push_back({earliest, *bounds});
    }
  }
  return grant;
}

std::optional<Grant> Leader::grant_to(HostId follower) {
  std::optional<Grant> given = grant();
  if (given) group_.inform(follower);
  return given;
}

Task<Result<std::optional<Grant>>> Leader::serve(const GrantRequest& request) {
  CO_TRY(co_await choose_time(request.key, {ReadTime::Mode::fresh}, Blocks::nothing(), request.witness));
  for (const Instant deadline = env_.now() + kGrantPatience; env_.now() < deadline;) {
    if (std::optional<Grant> given = grant_to(request.follower)) co_return given;
    CO_TRY(co_await tenure_.wait(request.key, kProgress, deadline));
  }
  co_return std::nullopt;
}

bool Leader::count_search() {
  const Instant now = env_.now();
  const bool popular = popularity_.count(group_.id(), tally_, /*follows=*/false, now);
  if (++searches_since_grant_ < kSearchesToAGrant || !popular || now < next_unasked_grant_) return popular;
  searches_since_grant_ = 0;
  next_unasked_grant_ = now + kUnaskedGap;
  for (const HostId follower : group_.members().voters) {
    if (follower != rpc_.self()) standing_grants_.offer(follower, group_.id());
  }
  return true;
}

}  // namespace varde
