// How the catalogue goes on after an operator's override, which may have cost its log committed commands.
//
// Hosts' caches and shards' fences still have those. So before the new leader answers anyone, it takes the
// newest cache that it can reach for its own state: a cache holds only what was committed. Since a host that
// is down may know more still, every counter then leaps, so that no number means two things and every cache
// is replaced.
//
// That takes kResumeFormat, so it raises an earlier format to that. No node of an earlier one is heard.
#pragma once

#include "catalog/state/state.h"

namespace varde::catalog {

inline constexpr Format kResumeFormat = 3;

command::Resume plan_resumption(std::set<uint64_t> overrides, const CatalogState& replica,
                                const CatalogState& newest_cache);

Result<uint64_t> run(CatalogState& state, const command::Resume& resume);

}  // namespace varde::catalog
