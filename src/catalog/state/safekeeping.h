// What the catalogue knows of the means to recover: the archive, a restore's progress, and collections that
// have rows but no name.
#pragma once

#include <optional>
#include <set>

#include "base/env/objects.h"

namespace varde {

inline constexpr Format kArchiveFormat = 4;
inline constexpr Format kDatedArchiveFormat = 5;  // Also of marks, ages, and restores by instalments.

// The moments from `since` to `until`.
struct TimeSpan {
  Timestamp since{}, until{};
  auto operator<=>(const TimeSpan&) const = default;
};

struct ArchiveTerms {
  Destination destination;
  Duration step = 15s;
  Duration retention = 7 * 24h;  // Every moment this young stays restorable.
  Duration hold = 6h;            // For so long, shards keep what an archive that is stuck has yet to get.
  uint64_t mark = 0;             // Left at the destination when the archive was started. Format 4 left none.
  static constexpr std::tuple kAdded{Added{kDatedArchiveFormat, &ArchiveTerms::mark}};
  bool operator==(const ArchiveTerms&) const = default;
};

// The archiver's own record: see coordinator/archive/README.md.
struct ArchiveProgress {
  struct Base {
    uint64_t id = 0;  // Owns its pins.
    Timestamp at{};   // kNever until a link ends there.
    bool operator==(const Base&) const = default;
  };
  Timestamp until{};         // Of the last link. The horizon stays below. kNever if no chain can go on.
  uint64_t lineage = 0;      // Of the restore and the overrides that the chain comes after.
  std::optional<Base> base;  // In progress.
  Timestamp last_base{};
  uint64_t base_bytes = 0, link_bytes = 0;  // Of that one, and of the links since.
  std::vector<TimeSpan> restorable;         // In order, with gaps between.
  std::string trouble;
  bool operator==(const ArchiveProgress&) const = default;

  // It holds nothing back, and the next chain begins after a gap.
  [[nodiscard]] ArchiveProgress broken() const { return {.restorable = restorable, .trouble = trouble}; }
};

// See dated_changes.h.
struct DatedChange {
  uint64_t edition = 0;  // A copy of the catalogue from this one on has it.
  Timestamp at{};
  Bytes what;  // A ChangeMade. Empty for any number of them that there was no room for.
};

struct ArchiveState {
  static constexpr uint64_t kMostChangeBytes = 16 << 20;

  uint64_t id = 0;
  ArchiveTerms terms;
  uint64_t asked = 0;  // Rises to ask for a link at once.
  ArchiveProgress progress;
  std::set<CollectionId> arrived;  // Their versions came with old times, so the next link takes them whole.
  Duration stuck{};                // Since progress.until last changed.
  Duration age{}, first_age{};  // The cluster's, at the last tick and at the first that found this archive.
  Timestamp reached{};          // The highest progress.until so far.
  // Since progress.until last changed, and in the link before. The last link's copy has all earlier ones.
  std::vector<DatedChange> changes, earlier_changes;
  uint64_t change_bytes = 0;  // Of the former.
  static constexpr std::tuple kAdded{Added{kDatedArchiveFormat, &ArchiveState::age}};

  // The latest time that can be restored, if any.
  [[nodiscard]] Timestamp reach() const {
    return progress.restorable.empty() ? kNever : progress.restorable.back().until;
  }
};

// The destination is told of new terms only after a link, so it may not have these.
struct StoppedArchive {
  std::string location;
  Timestamp reached{};  // As in ArchiveState.
  Duration step{}, retention{}, hold{};
};

// The parts of a restore that come before these, in the order of its plan, have been loaded.
struct RestoreMark {
  TimeSpan link;
  uint64_t parts = 0;
  uint64_t digest = 0;  // Of the link's list of parts.
};

}  // namespace varde
