// How much a shard is used and where, and from that and its rows, where to cut it.
#pragma once

#include "catalog/catalog.h"
#include "store/store.h"

namespace varde {

inline constexpr double kHotLoad = 0.25;  // Of one core. Smaller units let the catalogue even out the hosts.

// How the host as a whole has fared lately.
struct HostLoad {
  double estimate = 0;   // The sum over the shards that it leads.
  double scale = 1;      // How much dearer than estimated their work really was.
  bool swamped = false;  // It hardly rested, so there is more demand than was counted, and others have room.
  bool alone = false;    // There is no other host, so cutting a shard brings no more cores to bear.
};

// A moving average of loads that follows a leap at once and noise only slowly, since placement acts on it.
double steadied(double average, double sample, Duration elapsed, Duration age = Duration::max());

// Shares out a host's busy time. Counts say how the work divides among shards, and the loop says how much
// there is. But shards are not blamed for much more than their requests take elsewhere: the rest is a copy
// under way or a slow processor, and would not move with them.
class LoadShares {
 public:
  // `counted` is the leaders' work in the time that has elapsed, and `estimate` the sum of their averages.
  HostLoad follow(double busy, double counted, double estimate, Duration elapsed, ClusterLoad cluster);
  [[nodiscard]] HostReport report(Duration lag) const { return {busy_, estimate_, other_, lag}; }

 private:
  double busy_ = 0, estimate_ = 0, other_ = 0;
};

class Demand {
 public:
  explicit Demand(Instant now) : counted_from_(now) {}

  // Work is estimated from counts rather than timed, so that a simulated run decides the same way.
  void note_read(Key key, size_t bytes) { note(key, 25us + Duration(bytes / 2)); }
  void note_commit(Key key, size_t writes);

  Duration tick(Instant now);  // Returns the work since the last one.
  void calibrate(const HostLoad& host) { host_ = host; }
  void divide(size_t pieces) {
    load_ /= static_cast<double>(pieces);
    commit_load_ /= static_cast<double>(pieces);
    keys_.clear();
  }
  // Each as a share of one core.
  [[nodiscard]] double estimate() const { return load_; }
  [[nodiscard]] double load() const { return load_ * host_.scale; }
  [[nodiscard]] double load_of_commits() const { return commit_load_ * host_.scale; }
  [[nodiscard]] double host_load() const {
    return host_.estimate * host_.scale;
  }  // Of all that its host leads.
  // How many pieces its load calls for: one unless it is hot.
  [[nodiscard]] size_t pieces(uint64_t rows) const;
  [[nodiscard]] Duration age() const { return age_; }
  [[nodiscard]] const std::vector<Key>& recent_keys() const { return keys_; }

 private:
  void note(Key key, Duration work);

  Instant counted_from_;
  Duration work_{}, commit_work_{};
  Duration age_{};
  double load_ = 0, commit_load_ = 0;
  HostLoad host_;
  std::vector<Key> keys_;
  size_t noted_ = 0;
};

// Up to `pieces` - 1 round keys, in falling order, that share out the `marks` about evenly, or the rows if
// there are none. It makes no cut that would put most rows on both sides, or all on one: features piled on
// one spot, or all very large. Nor does it cut a piece with fewer than `fewest_rows`.
std::vector<Key> choose_cuts(const Store& store, KeyRange keys, std::vector<Key> marks, size_t pieces,
                             uint64_t fewest_rows);

}  // namespace varde
