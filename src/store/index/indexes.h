// A store's attribute indexes. Each run has its own, for as long as the store is told to keep them. A run
// that lacks one is scanned, so an answer never depends on what has been built.
#pragma once

#include "map/feature/index_keys.h"
#include "store/store.h"

namespace varde {

struct WantedIndexes : std::map<CollectionId, std::vector<IndexFields>> {};

struct IndexProgress {
  uint64_t rows = 0, indexed = 0;  // Versions, old ones included.
  uint64_t bytes = 0;              // Of memory.
  bool lacks_memory = false;

  void merge(const IndexProgress& other);
};

// Calls may throw Damaged.
class Indexes {
 public:
  explicit Indexes(const Store& store) : store_(*store.impl_) {}

  // Drops all others. With null, that is all.
  void keep(std::shared_ptr<const WantedIndexes> wanted);
  // Whether build_some() has anything to do.
  [[nodiscard]] bool are_behind() const;
  // A slice of a memtable's, or one file's on another thread. The store may be destroyed while it waits.
  Task<> build_some();
  [[nodiscard]] IndexProgress progress(CollectionId collection, const IndexFields& fields) const;

  [[nodiscard]] bool are_kept_of(CollectionId collection) const;
  [[nodiscard]] Sought sought_by(CollectionId collection, const Filter* filter) const;
  // False only if none of the live map's selected versions is sought, or none of those that began or ended
  // after that time. It reads no row.
  [[nodiscard]] bool may_have(CollectionId collection, const Sought& sought, const Lifetimes& lifetimes,
                              Timestamp changed_after = kNever) const;

 private:
  struct Gap;
  [[nodiscard]] std::optional<Gap> first_gap() const;

  Store::Impl& store_;
};

}  // namespace varde
