#include "catalog/old/mending.h"

#include "base/codec.h"
#include "catalog/state/access_commands.h"

namespace varde::catalog {
namespace {

constexpr uint64_t kRevisionLeap = 1ULL << 32;

struct Digester {
  uint64_t digest;
  void varint(uint64_t value) { bytes(&value, sizeof value); }
  void bytes(const void* start, size_t count) {
    digest = hash64(BytesView(static_cast<const char*>(start), count), digest);
  }
};

}  // namespace

uint64_t next_digest(const CatalogState& state, const Command& executed) {
  if (state.view.format < kDigestFormat) return 0;
  Digester digester{state.digest};
  if (state.digest == 0) {
    codec::walk(digester, state);
    codec::walk(digester, state.shards.shards());
  } else {
    codec::walk(digester, executed);
  }
  return std::max<uint64_t>(digester.digest, 1);
}

bool has_lost_terms(const CatalogState& state) {
  return std::ranges::any_of(state.view.collections | std::views::values, &Collection::has_lost_terms);
}

command::RedefineCollection allowing_for_lost_terms(const CatalogState& state,
                                                    command::RedefineCollection redefine) {
  const auto own = state.view.collections.find(redefine.was.name);
  std::optional<Proposal>& proposal = redefine.was.proposal;
  if (own != state.view.collections.end() && own->second.has_lost_terms() && proposal && proposal->terms)
    proposal->terms->description = {};
  return redefine;
}

std::set<CollectionId> confused_collections(const CatalogState& copy, const CatalogState& right) {
  std::set<CollectionId> confused;
  // The ids of collections that an override lost are never used again.
  if (copy.overrides != right.overrides) return confused;
  std::map<CollectionId, std::string_view> names;
  for (const auto& [name, collection] : copy.view.collections) names[collection.id] = name;
  for (const auto& [name, collection] : right.view.collections) {
    const auto known = names.find(collection.id);
    if (known == names.end() || known->second == name) continue;
    confused.insert(collection.id);
    if (const auto meant = right.view.collections.find(known->second); meant != right.view.collections.end())
      confused.insert(meant->second.id);
  }
  return confused;
}

Result<uint64_t> run(CatalogState& state, const command::DisownCopy& disown) {
  Definitions& definitions = state.view.definitions;
  definitions.revision += kRevisionLeap;
  note_changed_rights(state.view);
  for (auto& [name, collection] : state.view.collections) {
    if (!disown.confused.contains(collection.id)) continue;
    collection.confused = true;
    definitions.revised[collection.id] = definitions.revision;
  }
  return 0;
}

}  // namespace varde::catalog
