#pragma once

#include "store/index/run_index.h"
#include "store/run.h"

namespace varde::storage {

// Null if the part has none. A memtable's may be behind.
RunIndex* index_of(const Part& part, CollectionId collection, const IndexFields& fields);
void add_index(Part& part, std::shared_ptr<RunIndex> index);  // It keeps them in the order of collections.
// Null also if it is too far behind to catch up at once.
const RunIndex* whole_index_of(const Part& part, CollectionId collection, const IndexFields& fields);

// The part of this thread's effort that hits_in() took. No narrower scan would have spared it.
constinit inline thread_local Duration effort_of_probes{};

// The rows of the part that may be sought and are not dead, some perhaps twice. Nothing if no index can tell,
// or if each has more than `most` entries to look at.
std::optional<std::vector<RowNumber>> hits_in(const Part& part, CollectionId collection, const Sought& sought,
                                              size_t most);

}  // namespace varde::storage
