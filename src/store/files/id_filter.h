// A Bloom filter of a tree's ids, for layers in which nearly every id that is looked up is new. It takes ten
// bits an id, and passes about one in a hundred of those that it does not have. It is stored in pages, and an
// id's bits are in one 64-byte line of one page.
#pragma once

#include "store/files/segment_format.h"

namespace varde::storage {

std::vector<Bytes> make_id_filter(std::span<const IdEntry> ids);

class FilterKey {
 public:
  explicit FilterKey(IdKey key);

  [[nodiscard]] size_t page(size_t pages) const { return (hash_[0] >> 32) * pages >> 32; }
  [[nodiscard]] bool may_be_in(BytesView page) const;
  void add_to(Bytes& page) const;

 private:
  [[nodiscard]] size_t bit(size_t probe, size_t page_bytes) const;

  std::array<uint64_t, 2> hash_;
};

}  // namespace varde::storage
