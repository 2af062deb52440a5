// Gives collections their conversions: see map/geo/fixed_conversion.h.
#pragma once

#include <span>

#include "catalog/catalog.h"

namespace varde::api {

// Before they enter the catalogue. It does nothing until an upgrade has ended.
Task<Status> fix_conversions(Env& env, std::span<Collection> collections);

// Runs for ever. While this host leads the catalogue, it does the same for the collections that are there
// already.
Task<> fix_older_conversions(Env& env, Catalog& catalog);

// Runs for ever, and logs it when this node cannot follow a recipe.
Task<> log_conversion_trouble(Env& env);

}  // namespace varde::api
