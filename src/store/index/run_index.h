// One attribute index of one run. It is derived from the run's rows, and is never stored or sent.
#pragma once

#include <map>

#include "base/bloom_filter.h"
#include "map/feature/index_keys.h"
#include "store/bitmap.h"

namespace varde {
class BlockCache;
}

namespace varde::storage {

// The same for a prefix and all keys that begin with it. Nothing if it ends within the first field's value.
std::optional<uint64_t> first_value_hash(BytesView prefix);

// The index of a file, which never changes.
class SortedKeys {
 public:
  // Any thread may fill it.
  void add(std::span<const Bytes> keys, RowNumber row);
  void seal();

  [[nodiscard]] size_t bytes() const {
    return texts_.capacity() + entries_.capacity() * sizeof(Entry) + filter_.bytes();
  }
  [[nodiscard]] const BloomFilter& filter() const { return filter_; }  // Of first_value_hash().
  // Visits the rows that have a key of the probe, some twice, until `visit` returns false.
  bool find(const Probe& probe, FunctionRef<bool(RowNumber)> visit) const;

 private:
  struct Entry {
    uint32_t text;  // Where its key is, after a byte for the size.
    RowNumber row;
  };
  [[nodiscard]] BytesView key_of(Entry entry) const {
    return {&texts_[entry.text + 1], static_cast<uint8_t>(texts_[entry.text])};
  }

  Bytes texts_;
  std::vector<Entry> entries_;
  BloomFilter filter_;
};

class Memtable;

// Its memory comes out of the block cache's. Destroy it on the host's thread.
class RunIndex {
 public:
  // Of a memtable, it begins empty.
  RunIndex(CollectionId collection, IndexFields fields, std::shared_ptr<BlockCache> cache,
           SortedKeys sorted = {});
  RunIndex(const RunIndex&) = delete;
  ~RunIndex();

  // Takes in the table's newer rows for at most about that long. True if it then has them all.
  bool catch_up(const Memtable& table, Duration effort_allowed);
  [[nodiscard]] size_t slots() const { return slots_; }  // Those that it has taken in.
  [[nodiscard]] size_t bytes() const { return bytes_; }
  // These two are as in SortedKeys. A filter may lack the rows that are taken in later.
  [[nodiscard]] const BloomFilter& filter() const { return growing_.empty() ? sorted_.filter() : filter_; }
  bool find(const Probe& probe, FunctionRef<bool(RowNumber)> visit) const;

  const CollectionId collection;
  const IndexFields fields;

 private:
  void grow(size_t bytes);
  void add_to_filter(BytesView key);

  std::shared_ptr<BlockCache> cache_;
  size_t bytes_ = 0;
  SortedKeys sorted_;
  std::multimap<Bytes, RowNumber, std::less<>> growing_;
  std::vector<uint64_t> hashes_;  // Of those, to make a larger filter from.
  BloomFilter filter_;
  size_t slots_ = 0;
};

}  // namespace varde::storage
