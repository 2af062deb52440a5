// How many features a search has.
#pragma once

#include "coordinator/search/reader.h"

namespace varde {

// The answer has no rows, and a roster if it is small. The query must be `ids_only`.
Task<Result<Answer>> count_matches(Reader& reader, const Predicate& read, View view);

// The features that have joined or left a count of the live map between two times, found from what has
// changed. Nothing if that is too much, or if its history is gone.
Task<Result<std::optional<std::vector<Conflict>>>> changes_to_count(Reader& reader, const Predicate& read,
                                                                    Timestamp since, Timestamp until);

}  // namespace varde
