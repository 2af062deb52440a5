#include "store/index/indexes.h"

#include <thread>

#include "store/index/hits.h"
#include "store/store_impl.h"

namespace varde {

using storage::Memtable;
using storage::Part;
using storage::RunIndex;
using storage::SortedKeys;

namespace {

constexpr size_t kRowsPerYield = 256, kGapsAtOnce = 256, kRowsOfSmallIndexes = 4096;
constexpr size_t kFewRows = 16;  // A search takes in so many by itself.

const Memtable* memtable_of(const Part& part) { return dynamic_cast<const Memtable*>(part.run.get()); }

size_t rows_behind(const Part& part, const RunIndex& index) {
  const Memtable* table = memtable_of(part);
  return table == nullptr ? 0 : table->slots({.collection = index.collection}) - index.slots();
}

struct FileKeys {
  CollectionId collection{};
  IndexFields fields;
  SortedKeys keys;
};

// On any thread. It fills the first, and others for as long as they are small. The rest are left out.
std::variant<std::vector<FileKeys>, Damaged> read_keys(const Part& part, std::vector<FileKeys> unread) {
  try {
    size_t done = 0;
    for (size_t rows = 0; done < unread.size() && rows < kRowsOfSmallIndexes; ++done) {
      auto& [collection, fields, keys] = unread[done];
      KeyMaker maker(fields);
      const auto cursor = part.run->cursor({.collection = collection}, part.dead);
      while (const std::optional<storage::Row> row = cursor->next()) {
        keys.add(maker.keys_of(row->version.feature), row->number);
        if (++rows % kRowsPerYield == 0) std::this_thread::yield();
      }
      keys.seal();
    }
    unread.resize(done);
    return unread;
  } catch (const Damaged& damage) {
    return damage;
  }
}

}  // namespace

std::vector<uint64_t> first_value_hashes(const Probe& probe) {
  charge(10ns * probe.prefixes.size());
  std::vector<uint64_t> hashes;
  for (const Bytes& prefix : probe.prefixes) {
    const std::optional<uint64_t> hash = storage::first_value_hash(prefix);
    if (!hash) return {};
    hashes.push_back(*hash);
  }
  return hashes;
}

void IndexProgress::merge(const IndexProgress& other) {
  rows += other.rows;
  indexed += other.indexed;
  bytes += other.bytes;
  lacks_memory |= other.lacks_memory;
}

struct Indexes::Gap {
  Part& part;
  CollectionId collection;
  const IndexFields& fields;
};

void Indexes::keep(std::shared_ptr<const WantedIndexes> wanted) {
  if (store_.wanted_indexes == wanted) return;
  const auto is_unwanted = [&](const std::shared_ptr<RunIndex>& index) {
    return !wanted || !wanted->contains(index->collection) ||
           std::ranges::count(wanted->at(index->collection), index->fields) == 0;
  };
  for (storage::Tier* tier : store_.tiers()) {
    for (Part& part : tier->parts) std::erase_if(part.indexes, is_unwanted);
  }
  store_.wanted_indexes = std::move(wanted);
}

std::vector<Indexes::Gap> Indexes::first_gaps(size_t most) const {
  std::vector<Gap> gaps;
  if (!store_.wanted_indexes) return gaps;
  const bool has_room = store_.context.cache->can_lend();
  for (const auto& [layer, info] : store_.layers) {
    if (layer != Layer{.collection = layer.collection}) break;  // Those come first.
    const auto wanted = store_.wanted_indexes->find(layer.collection);
    if (wanted == store_.wanted_indexes->end()) continue;
    for (storage::Tier* tier : store_.tiers()) {
      for (Part& part : tier->parts) {
        for (const IndexFields& fields : wanted->second) {
          const RunIndex* index = index_of(part, layer.collection, fields);
          if (index != nullptr ? rows_behind(part, *index) > kFewRows : has_room && part.run->has(layer))
            gaps.push_back({part, layer.collection, fields});
          if (gaps.size() == most) return gaps;
        }
      }
    }
  }
  return gaps;
}

bool Indexes::are_behind() const { return !first_gaps(1).empty(); }

// Finding a gap passes every index before it, so small ones are filled many at a time.
Task<> Indexes::build_some() {
  const std::vector<Gap> gaps = first_gaps(kGapsAtOnce);
  if (gaps.empty()) co_return;
  if (memtable_of(gaps.front().part) == nullptr) co_return co_await index_file(gaps);
  const Duration until = effort.total + store_.context.env.slice();
  for (const auto& [part, collection, fields] : gaps) {
    const Memtable* table = memtable_of(part);
    if (table == nullptr) continue;
    if (index_of(part, collection, fields) == nullptr)
      add_index(part, std::make_shared<RunIndex>(collection, fields, store_.context.cache));
    index_of(part, collection, fields)->catch_up(*table, until - effort.total);
    if (effort.total >= until) break;
  }
}

Task<> Indexes::index_file(std::span<const Gap> gaps) {
  const Part& file = gaps.front().part;
  std::vector<FileKeys> unread;
  for (const Gap& gap : gaps) {
    if (&gap.part == &file) unread.push_back({gap.collection, gap.fields});
  }
  const std::weak_ptr<Store::Impl> weak = store_.weak_from_this();
  const std::shared_ptr<const WantedIndexes> wanted = store_.wanted_indexes;
  const std::shared_ptr<const storage::Run> run = file.run;
  auto job = [part = Part{run, file.dead}, unread = std::move(unread)]() mutable {
    return read_keys(part, std::move(unread));
  };
  auto read = co_await offload(store_.context.env, Work::background, std::move(job));
  const std::shared_ptr<Store::Impl> store = weak.lock();
  if (!store || store->wanted_indexes != wanted) co_return;
  if (const auto* damage = std::get_if<Damaged>(&read)) throw Damaged(*damage);
  std::vector<Part>& parts = (run->summary().history ? store->history : store->live).parts;
  const auto part = std::ranges::find(parts, run, &Part::run);
  if (part == parts.end()) co_return;
  for (auto& [collection, fields, keys] : std::get<std::vector<FileKeys>>(read))
    add_index(*part, std::make_shared<RunIndex>(collection, fields, store->context.cache, std::move(keys)));
}

IndexProgress Indexes::progress(CollectionId collection, const IndexFields& fields) const {
  const Layer layer{.collection = collection};
  IndexProgress progress;
  if (!store_.layers.contains(layer)) return progress;
  const Store::LayerInfo& info = store_.layers.at(layer);
  progress.indexed = progress.rows = info.rows + info.old_versions;
  for (const storage::Tier* tier : store_.tiers()) {
    for (const Part& part : tier->parts) {
      charge(200ns);
      if (const RunIndex* index = index_of(part, collection, fields)) {
        progress.bytes += index->bytes();
      } else if (part.run->has(layer)) {
        const Memtable* table = memtable_of(part);
        // New rows soon get their index, and a search does not notice a few.
        if (table != nullptr && table->slots(layer) <= kFewRows * kFewRows && store_.wanted_indexes) continue;
        progress.indexed -= std::min<uint64_t>(progress.indexed, std::max(part.rows(), 1U));
        progress.lacks_memory |= !store_.context.cache->can_lend();
      }
    }
  }
  return progress;
}

bool Indexes::are_kept_of(CollectionId collection) const {
  return store_.wanted_indexes && store_.wanted_indexes->contains(collection);
}

Sought Indexes::sought_by(CollectionId collection, const Filter* filter) const {
  if (filter == nullptr || !are_kept_of(collection)) return {};
  return varde::sought_by(*filter, store_.wanted_indexes->at(collection));
}

bool Indexes::may_have(CollectionId collection, const Sought& sought, const Lifetimes& lifetimes,
                       Timestamp changed_after) const {
  constexpr size_t kMostLookedAt = 1024;  // The other half of a split may have them all.
  for (const storage::Tier* tier : store_.tiers()) {
    for (const Part& part : tier->parts) {
      const storage::Bounds& bounds = part.run->summary().bounds;
      if (!bounds.may_hold(lifetimes) || bounds.newest() <= changed_after) continue;
      const auto hits = hits_in(part, collection, sought, kMostLookedAt);
      if (hits ? !hits->empty() : part.run->has({.collection = collection})) return true;
    }
  }
  return false;
}

std::optional<ValueFilters> Indexes::filters(CollectionId collection, const IndexFields& fields) const {
  ValueFilters filters;
  for (const storage::Tier* tier : store_.tiers()) {
    for (const Part& part : tier->parts) {
      charge(200ns);
      if (const RunIndex* index = whole_index_of(part, collection, fields)) {
        filters.push_back(index->filter());
      } else if (part.run->has({.collection = collection})) {
        return std::nullopt;
      }
    }
  }
  return filters;
}

}  // namespace varde
