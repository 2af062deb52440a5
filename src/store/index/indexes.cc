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

constexpr size_t kRowsPerYield = 256;
constexpr size_t kFewRows = 16;  // A search takes in so many by itself.

const Memtable* memtable_of(const Part& part) { return dynamic_cast<const Memtable*>(part.run.get()); }

size_t rows_behind(const Part& part, const RunIndex& index) {
  const Memtable* table = memtable_of(part);
  return table == nullptr ? 0 : table->slots({.collection = index.collection}) - index.slots();
}

// On any thread.
std::variant<SortedKeys, Damaged> read_keys(const Part& part, CollectionId collection,
                                            const IndexFields& fields) {
  try {
    SortedKeys keys;
    KeyMaker maker(fields);
    const auto cursor = part.run->cursor({.collection = collection}, part.dead);
    for (size_t count = 1; const std::optional<storage::Row> row = cursor->next(); ++count) {
      keys.add(maker.keys_of(row->version.feature), row->number);
      if (count % kRowsPerYield == 0) std::this_thread::yield();
    }
    keys.seal();
    return keys;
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

std::optional<Indexes::Gap> Indexes::first_gap() const {
  if (!store_.wanted_indexes) return std::nullopt;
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
            return Gap{part, layer.collection, fields};
        }
      }
    }
  }
  return std::nullopt;
}

bool Indexes::are_behind() const { return first_gap().has_value(); }

Task<> Indexes::build_some() {
  const std::optional<Gap> gap = first_gap();
  if (!gap) co_return;
  Env& env = store_.context.env;
  const CollectionId collection = gap->collection;
  const IndexFields fields = gap->fields;
  if (const Memtable* table = memtable_of(gap->part)) {
    if (index_of(gap->part, collection, fields) == nullptr)
      gap->part.indexes.push_back(std::make_shared<RunIndex>(collection, fields, store_.context.cache));
    index_of(gap->part, collection, fields)->catch_up(*table, env.slice());
    co_return;
  }

  const std::weak_ptr<Store::Impl> weak = store_.weak_from_this();
  const std::shared_ptr<const WantedIndexes> wanted = store_.wanted_indexes;
  const std::shared_ptr<const storage::Run> run = gap->part.run;
  auto job = [part = gap->part, collection, fields] { return read_keys(part, collection, fields); };
  std::variant<SortedKeys, Damaged> keys = co_await offload(env, Work::background, std::move(job));
  const std::shared_ptr<Store::Impl> store = weak.lock();
  if (!store || store->wanted_indexes != wanted) co_return;
  if (const auto* damage = std::get_if<Damaged>(&keys)) throw Damaged(*damage);
  std::vector<Part>& parts = (run->summary().history ? store->history : store->live).parts;
  if (const auto part = std::ranges::find(parts, run, &Part::run); part != parts.end()) {
    part->indexes.push_back(std::make_shared<RunIndex>(collection, fields, store->context.cache,
                                                       std::get<SortedKeys>(std::move(keys))));
  }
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
