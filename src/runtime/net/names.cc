#include "runtime/net/names.h"

#include <spdlog/spdlog.h>

namespace varde {

bool Names::claim_look_up(const std::string& name, Instant now) {
  constexpr Duration kShortestGap = 100ms, kLongestGap = 2s, kCalm = 10s;
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[name];
  if (entry.is_sought || now < entry.claimed_at + entry.gap) return false;
  entry.gap =
      now > entry.claimed_at + kCalm ? kShortestGap : std::clamp(2 * entry.gap, kShortestGap, kLongestGap);
  entry.claimed_at = now;
  return entry.is_sought = true;
}

void Names::look_up(const std::string& name) {
  const Result<std::vector<Endpoint>> found = look_up_(name);
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[name];
  entry.is_sought = false;
  if (!std::exchange(entry.fails, !found) && !found) {
    spdlog::warn("{}{}", found.error().detail,
                 entry.endpoints.empty() ? "" : "; its last addresses stay in use");
  }
  if (found && !std::ranges::is_permutation(*found, entry.endpoints)) entry.endpoints = *found;
}

Names::Known Names::known(const std::string& name) {
  const std::lock_guard lock(mutex_);
  return static_cast<const Known&>(entries_[name]);
}

void Names::note_failure(const std::string& name, const Endpoint& endpoint) {
  const std::lock_guard lock(mutex_);
  std::ranges::stable_partition(entries_[name].endpoints,
                                [&](const Endpoint& each) { return each != endpoint; });
}

}  // namespace varde
