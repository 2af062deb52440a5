#pragma once

#include <forward_list>

#include "store/cache/patient_read.h"
#include "store/memory/memtable.h"
#include "store/merge/rewrite.h"

namespace varde {

struct WantedIndexes;

namespace storage {

// A store's live runs, or its history.
struct Tier {
  bool history;
  std::vector<Part> parts;         // Roughly oldest first. No run is without rows.
  std::shared_ptr<Memtable> open;  // If there is one, it is the last part, and no job or other store has it.

  Memtable& to_add_to(const std::shared_ptr<BlockCache>& cache);
  void freeze();

  struct Found {
    size_t part;
    Row row;
  };
  [[nodiscard]] std::optional<Found> find(const Layer& layer, FeatureId id, Timestamp at) const;
  // Where a version is that is known to be live. It reads no leaf, unless another id has the same hash.
  [[nodiscard]] std::optional<Found> place_of(const Layer& layer, const Version& version) const;
  // `masks` must stay until the search has finished.
  bool scan(const Layer& layer, Search& search, const Sought* sought, std::forward_list<Bitmap>& masks) const;
};

// How far clean-up has gone.
struct Cleaned {
  Timestamp horizon{};
  uint64_t edition = 0;

  void raise(Cleaned other) { *this = {std::max(horizon, other.horizon), std::max(edition, other.edition)}; }
};

}  // namespace storage

// Invariant: an id has at most one row that is not dead in all the live runs of its layer together, and
// the lifetimes of its versions do not overlap. So a search needs neither tombstones nor an order of runs.
struct Store::Impl : std::enable_shared_from_this<Impl> {
  explicit Impl(StoreContext with) : context(std::move(with)) {}
  ~Impl() { context.cache->usage().replace(claims, {}); }

  // store.cc
  void add(const Layer& layer, const Version& version);
  void count_added(const Layer& layer, const Version& version);
  void remove(const Layer& layer, const storage::Tier::Found& found);
  void end(const Layer& layer, const storage::Tier::Found& found, Timestamp at);
  // Counts the layers anew, after rows have gone in bulk.
  void recount();
  void set_layers(std::map<Layer, LayerInfo> all);
  std::array<storage::Tier*, 2> tiers() { return {&live, &history}; }

  // store/merge/maintenance.cc
  void claim_files();
  void note_replaced(uint64_t bytes);
  void watch_memtables(Instant now);
  void drop_spent_runs(const storage::Sieve* sieve);
  void queue_rewrite(storage::Tier& tier, const std::vector<size_t>& places,
                     std::shared_ptr<const storage::Sieve> sieve);
  bool start_rewrite(storage::Tier& tier, const std::vector<std::weak_ptr<const storage::Run>>& runs,
                     const std::shared_ptr<const storage::Sieve>& sieve);
  // With the sieve, if that has dropped anything.
  void finish_rewrite(storage::Tier& tier, storage::Rewrite& rewrite, const storage::Sieve* sieve);
  void postpone_rewrites(const Error& error);

  StoreContext context;
  storage::Tier live{false}, history{true};
  std::map<Layer, LayerInfo> layers;
  uint64_t drafted = 0;  // Kept apart, since open workspaces may have thousands of layers.
  Timestamp last_end =
      kNever;  // No version has ended after this, so a later search looks at no run of history.
  storage::Cleaned cleaned;
  storage::FileUsage::Claims claims;
  bool files_are_open = false;
  PatientRead upkeep{context.env};  // From one call of maintain() to the next.
  std::shared_ptr<const WantedIndexes> wanted_indexes;

  bool checkpointing = false;
  bool wants_checkpoint = false;
  uint64_t replaced_bytes = 0;  // Of files that only the last checkpoint still needs,
  Instant replaced_at{};        // and when the first of them went.
  Instant next_watch{};
  uint64_t watched_rows = 0;  // Live in memtables, at the last watch.
  bool rewriting = false;     // Queued or running.
  Instant next_merge{}, next_clean_up{};
  Timestamp horizon{};            // As of the last look for something to clean.
  Timestamp swept{};              // Likewise, of the last that found nothing.
  Duration clean_up_pause{};      // Grows while there is nothing to clean.
  std::optional<Damaged> damage;  // Found in the background.
};

}  // namespace varde
