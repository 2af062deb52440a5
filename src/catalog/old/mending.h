// Copies of the catalogue that have come to differ, and what releases before format 5 left of that kind.
//
// Those stored a large catalogue, and every cache, without the description that waits with a proposal. Such a
// copy failed at the commands that followed, or made the empty description the collection's own.
#pragma once

#include "catalog/state/state.h"

namespace varde::catalog {

// What follows from a successful command for CatalogState::digest.
uint64_t next_digest(const CatalogState& state, const Command& executed);

[[nodiscard]] bool has_lost_terms(const CatalogState& state);
// So that it also applies to a copy that has lost the proposal's description, as it did to the whole one.
command::RedefineCollection allowing_for_lost_terms(const CatalogState& state,
                                                    command::RedefineCollection redefine);

// The collections of `right` whose features a host that went by `copy` has stored in another, or the reverse.
std::set<CollectionId> confused_collections(const CatalogState& copy, const CatalogState& right);

Result<uint64_t> run(CatalogState& state, const command::DisownCopy& disown);

}  // namespace varde::catalog
