#include "catalog/state/resumption.h"

#include "catalog/state/arrivals.h"
#include "catalog/state/image.h"

namespace varde::catalog {
namespace {

constexpr uint64_t kEditionLeap = 1ULL << 32, kRevisionLeap = 1ULL << 32;
constexpr CollectionId kCollectionLeap = 1 << 12;
constexpr NodeId kNodeLeap = 100;

// The ids that are skipped count as deleted, and the others as redefined. So the shards refuse whatever a
// host plans by a cache of the lost commands.
void leap_collections(CatalogState& state) {
  Definitions& definitions = state.view.definitions;
  definitions.revision += kRevisionLeap;
  for (const auto& [name, collection] : state.view.collections)
    definitions.revised[collection.id] = definitions.revision;
  auto& deleted = definitions.deleted;
  const bool continues = definitions.is_deleted(state.last_collection);
  deleted[continues ? deleted.rbegin()->first : state.last_collection + 1] =
      state.last_collection + kCollectionLeap;
  state.last_collection += kCollectionLeap;
}

Status take_all_for_upgraded(CatalogState& state) {
  command::Observe upgraded;
  for (const auto& [id, node] : state.nodes) {
    Format& format = upgraded.nodes.emplace_back(node).release.format;
    format = std::max(format, kResumeFormat);
  }
  TRY(execute(state, upgraded));
  return Done{};
}

}  // namespace

command::Resume plan_resumption(std::set<uint64_t> overrides, const CatalogState& replica,
                                const CatalogState& newest_cache) {
  const bool adopts = newest_cache.view.edition > replica.view.edition;
  return command::Resume{std::move(overrides), adopts ? pieces_of(newest_cache) : Pieces()};
}

Result<uint64_t> run(CatalogState& state, const command::Resume& resume) {
  if (!resume.newest.empty()) {
    CatalogState newest = TRY(state_of(resume.newest));
    newest.catalog_replicas = std::move(state.catalog_replicas);
    newest.catalog_version = state.catalog_version;
    state = std::move(newest);
  }
  if (state.view.format < kResumeFormat) TRY(take_all_for_upgraded(state));
  state.overrides.insert(resume.overrides.begin(), resume.overrides.end());
  // The lost commands may have been the only record of a shard's override.
  for (const uint64_t name : resume.overrides) state.view.history.overrides.emplace(name, false);
  state.view.edition += kEditionLeap;
  state.last_node = std::min(state.last_node + kNodeLeap, kMaxNodeId);
  // A cluster that has never had a collection must stay fit for a restore.
  if (state.last_collection != 0) leap_collections(state);
  settle_arrivals(state);
  return 0;
}

}  // namespace varde::catalog
