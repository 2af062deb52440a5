#include "store/index/run_index.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "base/hash.h"
#include "store/memory/memtable.h"

namespace varde::storage {
namespace {

constexpr Duration kSeek = 300ns, kHit = 10ns;
constexpr size_t kBytesOfANode = 96;

// The keys and the prefixes each skip ahead to the other, and few prefixes that are absent need a seek.
template <class Iterator, class Seek, class Read>
bool join(const Probe& probe, const BloomFilter& filter, Iterator end, Seek seek, Read read,
          FunctionRef<bool(RowNumber)> visit) {
  const std::vector<Bytes>& prefixes = probe.prefixes;
  for (auto prefix = prefixes.begin(); prefix != prefixes.end();) {
    charge(kHit);
    if (const std::optional<uint64_t> hash = first_value_hash(*prefix); hash && !filter.may_have(*hash)) {
      ++prefix;
      continue;
    }
    charge(kSeek);
    Iterator entry = seek(*prefix);
    for (; entry != end && read(*entry).first.starts_with(*prefix); ++entry) {
      charge(kHit);
      if (!visit(read(*entry).second)) return false;
    }
    if (entry == end) break;
    prefix = std::partition_point(prefix + 1, prefixes.end(), [key = read(*entry).first](BytesView each) {
      return each < key && !key.starts_with(each);
    });
  }
  return true;
}

}  // namespace

std::optional<uint64_t> first_value_hash(BytesView prefix) {
  const size_t end = prefix.find('\0');
  if (end == BytesView::npos && prefix != kKeyOfStubs) return std::nullopt;
  return hash64(prefix.substr(0, end));
}

void SortedKeys::add(std::span<const Bytes> keys, RowNumber row) {
  constexpr size_t kMostTextBytes = 1 << 30;  // Further rows are always found.
  for (const Bytes& own : keys) {
    const BytesView key = texts_.size() < kMostTextBytes ? BytesView(own) : kKeyOfStubs;
    if (!entries_.empty() && key_of(entries_.back()) == key) {
      entries_.push_back({entries_.back().text, row});
      continue;
    }
    entries_.push_back({static_cast<uint32_t>(texts_.size()), row});
    texts_.append(1, static_cast<char>(key.size())).append(key);
  }
}

// Afterwards each text is there once, and in order.
void SortedKeys::seal() {
  boost::sort::pdqsort(entries_.begin(), entries_.end(),
                       [&](Entry a, Entry b) { return key_of(a) < key_of(b); });
  Bytes packed;
  std::vector<uint64_t> hashes;
  uint32_t last = 0;
  for (Entry& entry : entries_) {
    const BytesView key = key_of(entry);
    if (packed.empty() || BytesView(packed).substr(last + 1) != key) {
      last = packed.size();
      hashes.push_back(*first_value_hash(key));
      packed.append(1, static_cast<char>(key.size())).append(key);
    }
    entry.text = last;
  }
  texts_ = std::move(packed);
  texts_.shrink_to_fit();
  entries_.shrink_to_fit();
  filter_ = BloomFilter(hashes.size());
  for (const uint64_t hash : hashes) filter_.add(hash);
}

bool SortedKeys::find(const Probe& probe, FunctionRef<bool(RowNumber)> visit) const {
  const auto seek = [&](BytesView prefix) {
    if (entries_.empty() || key_of(entries_.back()) < prefix) return entries_.end();
    return std::ranges::lower_bound(entries_, prefix, {}, [&](Entry entry) { return key_of(entry); });
  };
  return join(
      probe, filter_, entries_.end(), seek, [&](Entry entry) { return std::pair(key_of(entry), entry.row); },
      visit);
}

RunIndex::RunIndex(CollectionId collection, IndexFields fields, std::shared_ptr<BlockCache> cache,
                   SortedKeys sorted)
    : collection(collection),
      fields(std::move(fields)),
      cache_(std::move(cache)),
      sorted_(std::move(sorted)) {
  grow(sizeof *this + sorted_.bytes());
}

RunIndex::~RunIndex() { cache_->lend(-static_cast<int64_t>(bytes_)); }

void RunIndex::grow(size_t bytes) {
  bytes_ += bytes;
  cache_->lend(static_cast<int64_t>(bytes));
}

void RunIndex::add_to_filter(BytesView key) {
  filter_.add(hashes_.emplace_back(*first_value_hash(key)));
  if (hashes_.size() <= filter_.capacity()) return;
  charge(2ns * hashes_.size());
  filter_ = BloomFilter(2 * hashes_.size());
  for (const uint64_t hash : hashes_) filter_.add(hash);
}

// Dead rows too, since the two halves of a split share it.
bool RunIndex::catch_up(const Memtable& table, Duration effort_allowed) {
  const Layer layer{.collection = collection};
  const size_t end = table.slots(layer);
  if (slots_ == end) return true;
  KeyMaker maker(fields);
  for (const Duration until = effort.total + effort_allowed; slots_ < end && effort.total < until; ++slots_) {
    const Row row = table.stored_in(layer, slots_);
    for (const Bytes& key : maker.keys_of(row.version.feature, row.version.dictionary)) {
      charge(kSeek);
      growing_.emplace(key, row.number);
      add_to_filter(key);
      grow(kBytesOfANode + key.size());
    }
  }
  return slots_ == end;
}

bool RunIndex::find(const Probe& probe, FunctionRef<bool(RowNumber)> visit) const {
  if (growing_.empty()) return sorted_.find(probe, visit);
  return join(
      probe, filter_, growing_.end(), [&](BytesView prefix) { return growing_.lower_bound(prefix); },
      [](const auto& entry) { return std::pair(BytesView(entry.first), entry.second); }, visit);
}

}  // namespace varde::storage
