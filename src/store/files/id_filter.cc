#include "store/files/id_filter.h"

namespace varde::storage {
namespace {

constexpr size_t kBitsPerId = 10, kProbes = 7;
constexpr size_t kBitsPerProbe = 9, kLineBits = 1 << kBitsPerProbe, kLineBytes = kLineBits / 8;
constexpr size_t kMostLinesInAPage = 256;

}  // namespace

std::vector<Bytes> make_id_filter(std::span<const IdEntry> ids) {
  const size_t lines = ids.size() * kBitsPerId / kLineBits + 1;
  const size_t count = (lines + kMostLinesInAPage - 1) / kMostLinesInAPage;
  std::vector<Bytes> pages(count, Bytes((lines + count - 1) / count * kLineBytes, '\0'));
  for (const IdEntry& id : ids) {
    const FilterKey key(id.key());
    key.add_to(pages[key.page(count)]);
  }
  return pages;
}

FilterKey::FilterKey(IdKey key) {
  const std::array<uint64_t, 2> words{key.home, key.tag_hash};
  const BytesView bytes(reinterpret_cast<const char*>(words.data()), sizeof words);
  hash_ = {hash64(bytes, 1), hash64(bytes, 2)};
}

size_t FilterKey::bit(size_t probe, size_t page_bytes) const {
  const size_t line = (hash_[0] & UINT32_MAX) * (page_bytes / kLineBytes) >> 32;
  return line * kLineBits + (hash_[1] >> probe * kBitsPerProbe) % kLineBits;
}

bool FilterKey::may_be_in(BytesView page) const {
  for (size_t probe = 0; probe < kProbes; ++probe) {
    const size_t place = bit(probe, page.size());
    if ((static_cast<uint8_t>(page[place / 8]) >> place % 8 & 1) == 0) return false;
  }
  return true;
}

void FilterKey::add_to(Bytes& page) const {
  for (size_t probe = 0; probe < kProbes; ++probe) {
    const size_t place = bit(probe, page.size());
    page[place / 8] = static_cast<char>(page[place / 8] | 1 << place % 8);
  }
}

}  // namespace varde::storage
