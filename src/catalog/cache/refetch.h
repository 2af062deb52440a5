#pragma once

#include "catalog/cache/leader_link.h"

namespace varde::catalog {

// One attempt to get a state that may replace a cache that is astray. It is the leader's, and of a later
// edition. From kDigestFormat on, the catalogue has disowned the cache by then. An error says what it needs.
Task<Result<CatalogState>> fetch_anew(Rpc& rpc, LeaderLink& link, const CatalogState& astray);

}  // namespace varde::catalog
