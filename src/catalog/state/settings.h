// The cluster's settings.
#pragma once

#include "base/types.h"

namespace varde {

inline constexpr uint32_t kMostReaders = 24;

struct Settings {
  uint32_t replicas = 3;  // 1, 3 or 5. A cluster with fewer nodes keeps 1 or 3 until it has grown.
  uint64_t shard_features = 250'000;    // A shard splits above this many rows,
  uint64_t shard_bytes = 256ULL << 20;  // or this many live bytes.
  uint64_t copy_bytes = 64 << 10;       // A larger feature is whole only at its home, and a stub elsewhere.
  Duration recent_window = 5min;        // Timestamps this young are readable without a pin.
  Duration retry_window = 7 * 24h;
  Duration repair_after = 20s;      // A node that is silent for this long has its replicas rebuilt elsewhere.
  Duration undo_window = 30 * 24h;  // A workspace that has landed can be reverted for this long.
  bool awaits_restore = false;      // The map is closed until a backup has been restored.
  Duration undelete_window = 24h;   // A deleted collection can be brought back for this long.
  // Bounds on each map shard's standing readers. The first is zero, since readers cost room and packets and a
  // large cluster adds them where they pay. Raise it to spread the searches of a small map that is hardly
  // written (journal/readers.md).
  uint32_t fewest_readers = 0, most_readers = 9;
  std::string leader_zone;  // Its nodes lead all that they have room for. Empty for every zone alike.
  static constexpr std::tuple kAdded{Added{2, &Settings::undo_window}, Added{4, &Settings::awaits_restore},
                                     Added{6, &Settings::fewest_readers}};

  bool operator==(const Settings&) const = default;
};

}  // namespace varde
