// A host converts a collection's coordinates by the recipe in its copy of the catalogue. So it must have
// heard of the collection, or it would go by its own PROJ, or by the recipe of a predecessor.
#pragma once

#include "catalog/cache/view.h"
#include "catalog/catalog.h"
#include "shard/protocol/messages.h"

namespace varde {

class Store;

// Whether the host has heard enough for a read, for a workspace's recorded reads, or for a vote.
bool knows_conversions(const CatalogView& view, const Query& query);
bool knows_conversions(const CatalogView& view, const SearchRequest& search);
bool knows_conversions(const CatalogView& view, const Store& store, WorkspaceId space);
bool knows_conversions(const CatalogView& view, const Store& store, const Part& part);

// Asks the catalogue for news, and gives the refusal after which a router tries again.
Task<Error> hear_of_collections(Env& env, Catalog& catalog);

}  // namespace varde
