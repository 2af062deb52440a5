// A store's attribute indexes. Each run has its own, for as long as the store is told to keep them. A run
// that lacks one is scanned, so an answer never depends on what has been built.
#pragma once

#include <boost/container/small_vector.hpp>

#include "base/bloom_filter.h"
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

// One for each run, of the values that it has in an index's first field.
using ValueFilters = boost::container::small_vector<BloomFilter, 2>;
// A run that has a key of the probe has one of these in its filter. Empty if it seeks part of a value.
std::vector<uint64_t> first_value_hashes(const Probe& probe);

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
  // Of every version that it has now. Nothing while a run lacks the index.
  [[nodiscard]] std::optional<ValueFilters> filters(CollectionId collection, const IndexFields& fields) const;

 private:
  struct Gap;
  [[nodiscard]] std::vector<Gap> first_gaps(size_t most) const;
  Task<> index_file(std::span<const Gap> gaps);  // Those of the first one's.

  Store::Impl& store_;
};

}  // namespace varde
