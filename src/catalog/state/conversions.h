// The collections of one CRS share one recipe for its conversion: see map/geo/fixed_conversion.h. Exactly one
// of them holds it, and it lasts for as long as any of them does.
#pragma once

#include "catalog/cache/view.h"

namespace varde::catalog {

// Before a collection enters the view. The recipe that it brings counts only if its CRS has none.
void share_recipe(const CatalogView& view, Collection& entering);
// After one has left it.
void hand_on_recipe(CatalogView& view, const Collection& gone);

std::map<uint32_t, Bytes> recipes_in(const CatalogView& view);
// For a collection that is to stand by itself.
Collection with_its_recipe(const CatalogView& view, Collection collection);

}  // namespace varde::catalog
