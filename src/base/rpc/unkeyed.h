// A change without a retry key leaves nothing by which a late try could be told from a new request. So each
// try is sent only while its client waits, and lapses in cluster time: whoever is to log it refuses it after
// that, and its sender then asks the client's connection again.
#pragma once

#include "base/format.h"
#include "base/result.h"
#include "base/rpc/clock.h"

namespace varde {

inline Error request_is_too_old() {
  return {Errc::unavailable, "nothing was done, because the request is too old"};
}
inline Error client_has_gone() {
  return {Errc::unavailable, "nothing was done, because the client had closed its connection"};
}

class UnkeyedChange {
 public:
  // `gone` may be empty.
  UnkeyedChange(Instant deadline, std::function<bool()> gone) : deadline_(deadline), gone_(std::move(gone)) {}

  void extend(Duration more) { deadline_ += more; }
  void slow_down() { allowance_ = std::min<Duration>(4 * allowance_, 1h); }  // After a try has lapsed.

  // How long the next try may take to be logged. Errc::unavailable if there must be none.
  [[nodiscard]] Result<Duration> allowance(Instant now) const {
    if (gone_ && gone_()) return client_has_gone();
    if (now >= deadline_) return request_is_too_old();
    return std::min(allowance_, deadline_ - now);
  }

 private:
  Instant deadline_;
  std::function<bool()> gone_;
  Duration allowance_ = 500ms;
};

// For the leader. A leap of its clock just before the expiry, as at a failover, took no time.
inline bool has_lapsed(std::optional<Timestamp> expiry, ClusterClock& clock) {
  if (!expiry || clock.now() <= *expiry) return false;
  const auto [from, to, at_start] = clock.last_leap();
  return at_start || *expiry < from || *expiry >= std::min(to, from + 1s) ||
         clock.now() > to + Duration(raw(*expiry) - raw(from));
}

}  // namespace varde
