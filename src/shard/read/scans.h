// The walks that a leader makes over its store. They wait for nothing and leave no lock.
#pragma once

#include "shard/protocol/changes.h"
#include "shard/protocol/overlay.h"
#include "shard/read/walk.h"
#include "shard/state/state.h"

namespace varde {

namespace storage {
class CellSearch;
}

// Whether cells can answer it, where no workspace is still to be folded.
bool suits_cells(const SearchRequest& request, const Predicate& read);
// As search_slice(), all at once. Any thread may call it.
void search_cells(const storage::CellSearch& cells, const SearchRequest& request, const Predicate& read,
                  SearchReply& reply);

// Each of these does a slice of its work, and returns true once it is done. The walk says how far it has
// come.

// Adds the matches at reply.at, up to reply.end and the request's limits.
bool search_slice(const ShardState& state, const SearchRequest& request, const Predicate& read,
                  const Sought& sought, Walk& walk, Evaluator& evaluator, SearchReply& reply);

// Adds the changes to the answer of `read` in one collection.
bool changes_slice(const Store& store, const ChangesRequest& request, CollectionId collection,
                   const Predicate& read, Walk& walk, Evaluator& evaluator, FirstMarks& marks);

}  // namespace varde
