// The commands behind safekeeping.h. All need kArchiveFormat.
#pragma once

#include "catalog/cache/view.h"

namespace varde::catalog {

struct CatalogState;

namespace command {
// Starts the archive, or changes its terms. Errc::exists if it goes to another place.
struct StartArchive {
  uint64_t id = 0;
  ArchiveTerms terms;
};
struct HurryArchive {};
struct StopArchive {};
// A base that is new here gets pins on all that the shards keep now, until it is gone from here again.
struct NoteArchive {
  uint64_t id = 0;
  ArchiveProgress was, wanted;   // Errc::stale unless it is as `was`.
  std::set<CollectionId> taken;  // Of those that had arrived.
};
struct NoteRestore {
  uint64_t backup = 0;
  RestoreMark mark;
};
// Shelves an empty collection under a new id, or gives more time to the one that was begun with this
// `restore`. See arrivals.h.
struct BeginArrival {
  Shelved copy;
  Timestamp whole_from{};   // It will have every version that ended after this.
  std::vector<Tear> tears;  // Of a backup's collection, whatever its number was there.
  static constexpr std::tuple kAdded{Added{5, &BeginArrival::tears}};
};
// Gives it its name. Errc::stale while the deletion of a predecessor awaits the fence.
struct FinishArrival {
  uint64_t restore = 0;
  Timestamp now{};
};
struct Purge {
  CollectionId id = 0;  // Of a shelved collection.
};
// Needs kArrivalsFormat. Errc::stale if the try has finished or ended.
struct AbandonArrival {
  uint64_t restore = 0;
  Error why;
};
struct Safekeep {
  std::variant<StartArchive, HurryArchive, StopArchive, NoteArchive, NoteRestore, BeginArrival, FinishArrival,
               Purge, AbandonArrival, DatedChange>
      step;
};
}  // namespace command

Result<uint64_t> run(CatalogState& state, const command::Safekeep& safekeep);

Error archived_elsewhere(const ArchiveTerms& running);

// At each tick. Returns how far the horizon may go.
Timestamp advance_safekeeping(CatalogState& state, Duration elapsed);

}  // namespace varde::catalog
