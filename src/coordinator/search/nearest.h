// Searches by distance. journal/nearest.md has the reasons.
#pragma once

#include "coordinator/search/reader.h"

namespace varde {

// The nearest matches from the rank `from` on. The query must have `near`.
Task<Result<Answer>> nearest_page(Reader& reader, const Predicate& read, View view, Position from,
                                  uint32_t limit, PageRoom& room);

// The rank from which on a newcomer would not change the page, if there is one.
std::optional<Position> edge_of(const Answer& page, uint32_t limit);
// A page that ended early has looked beyond its last feature, but its client does not know how far. An empty
// one keeps the edge of the earlier pages.
std::optional<Position> edge_as_shown(const Answer& page, uint32_t limit, Position earlier);

// An ordinary query for what a search by distance finds below a rank, or anywhere. Locks, votes and
// workspaces treat it like any other.
Query nearer_than(const Predicate& read, std::optional<Position> before);

}  // namespace varde
