#pragma once

#include "replication/vitals.h"

namespace varde::replica {

// How quickly a host sends and receives copies of shards, both together. What a byte costs differs tenfold
// between machines, so the rate feels its way: it rises while the host has time to spare, and falls when it
// has none. See journal/copies.md.
class CopyPace {
 public:
  // A host with nothing else to do starts at the usual rate.
  CopyPace(Env& env, const Vitals& vitals, uint64_t usual_bytes_per_second);

  void tick();  // After that of the vitals.
  // How long to wait before moving so many bytes. A copy `can_wait` unless its shard is short of replicas.
  Duration reserve(uint64_t bytes, bool can_wait);

 private:
  struct Line {
    double most_load, least_rate;
    double rate = 1;  // Both rates are multiples of the usual one.
    Instant free_at;
    Duration booked{};  // Since the last tick.
  };

  Env& env_;
  const Vitals& vitals_;
  double usual_bytes_per_second_;
  Line urgent_, patient_;
  Instant ticked_at_;
  Duration calm_lag_{};  // From before the copying began.
};

}  // namespace varde::replica
