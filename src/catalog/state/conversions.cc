#include "catalog/state/conversions.h"

namespace varde::catalog {
namespace {

bool holds_a_recipe(const Collection& collection) {
  return collection.conversion && !collection.conversion->recipe.empty();
}

}  // namespace

void share_recipe(const CatalogView& view, Collection& entering) {
  if (!holds_a_recipe(entering)) return;
  for (const auto& [name, other] : view.collections) {
    if (other.id != entering.id && holds_a_recipe(other) &&
        other.conversion->epsg == entering.conversion->epsg)
      entering.conversion->recipe = {};
  }
}

void hand_on_recipe(CatalogView& view, const Collection& gone) {
  if (!holds_a_recipe(gone)) return;
  const auto heir = std::ranges::find_if(view.collections, [&](const auto& named) {
    return named.second.conversion && named.second.conversion->epsg == gone.conversion->epsg;
  });
  if (heir != view.collections.end()) heir->second.conversion = gone.conversion;
}

Collection with_its_recipe(const CatalogView& view, Collection collection) {
  for (const auto& [name, other] : view.collections) {
    if (collection.conversion && holds_a_recipe(other) &&
        other.conversion->epsg == collection.conversion->epsg)
      collection.conversion = other.conversion;
  }
  return collection;
}

std::map<uint32_t, Bytes> recipes_in(const CatalogView& view) {
  std::map<uint32_t, Bytes> recipes;
  for (const auto& [name, collection] : view.collections) {
    if (holds_a_recipe(collection))
      recipes.emplace(collection.conversion->epsg, collection.conversion->recipe);
  }
  return recipes;
}

}  // namespace varde::catalog
