#pragma once

#include "coordinator/context.h"
#include "coordinator/history/past.h"
#include "coordinator/search/reader.h"

namespace varde {

// One page. It is empty if the feature has no version that is still kept.
Task<Result<HistoryPage>> read_history(const Context& context, Session& session, CollectionId collection,
                                       FeatureId id, uint32_t limit, std::string cursor);

// Adds the people that are known from stamps to a page of the feed. Their notes expire sooner.
Task<Status> add_authors(const Context& context, FeedPage& page, std::vector<GridBox> areas,
                         bool has_accounts, Instant deadline);

// Says which of the page's changes were splits or joins.
Task<Status> add_ties(Reader& reader, FeedPage& page, Timestamp until);

}  // namespace varde
