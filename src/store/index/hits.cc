#include "store/index/hits.h"

#include "base/rules.h"
#include "store/memory/memtable.h"

namespace varde::storage {

RunIndex* index_of(const Part& part, CollectionId collection, const IndexFields& fields) {
  for (const auto& index : std::ranges::equal_range(part.indexes, collection, {}, &RunIndex::collection)) {
    if (index->fields == fields) return index.get();
  }
  return nullptr;
}

void add_index(Part& part, std::shared_ptr<RunIndex> index) {
  const auto place = std::ranges::upper_bound(part.indexes, index->collection, {}, &RunIndex::collection);
  part.indexes.insert(place, std::move(index));
}

const RunIndex* whole_index_of(const Part& part, CollectionId collection, const IndexFields& fields) {
  constexpr Duration kToCatchUp = 100us;
  RunIndex* index = index_of(part, collection, fields);
  const bool is_behind = index != nullptr && !part.run->on_disk() && enforced("index-catches-up") &&
                         !index->catch_up(dynamic_cast<const Memtable&>(*part.run), kToCatchUp);
  return is_behind ? nullptr : index;
}

std::optional<std::vector<RowNumber>> hits_in(const Part& part, CollectionId collection, const Sought& sought,
                                              size_t most) {
  const Duration before = effort.total;
  std::optional<std::vector<RowNumber>> fewest;
  for (const Probe& probe : sought) {
    const RunIndex* index = whole_index_of(part, collection, probe.fields);
    if (index == nullptr) continue;
    std::vector<RowNumber> hits;
    size_t seen = 0;
    const bool has_all = index->find(probe, [&](RowNumber row) {
      if (!part.dead.contains(row)) hits.push_back(row);
      return ++seen <= most;
    });
    if (has_all && (!fewest || hits.size() < fewest->size())) fewest = std::move(hits);
    if (fewest && fewest->size() < probe.prefixes.size()) break;  // Another would cost more than it saves.
  }
  effort_of_probes += effort.total - before;
  return fewest;
}

}  // namespace varde::storage
