// GDAL first fetches a sample, from which it takes only the shape of the layer. So the sample is written to
// give the right shape, and not to be true. A read that gets it for its first page, since its own sample went
// astray, ends in an error: see last_links.h.
#pragma once

#include "api/collection/dataset.h"

namespace varde::api {

// The page has been through spell_for_gdal().
Task<Status> make_sample_for_gdal(Call& call, CollectionId collection, Page& page);

// For a later page. GDAL gives a feature that lacks the field `id` its own id there, and makes 0 of that if
// the sample has made it a field of numbers.
Task<Status> keep_ids_out_of_numbers(Call& call, Page& page);

}  // namespace varde::api
