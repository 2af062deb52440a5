// GDAL first fetches a sample, from which it takes only the shape of the layer. Its first page can be the
// very same request, and no node can prove which of the two it has. So a sample has only true rows.
#pragma once

#include "api/collection/dataset.h"

namespace varde::api {

// For a page that is taken for the sample, and has been through spell_for_gdal().
Task<Status> finish_sample_for_gdal(Call& call, CollectionId collection, Page& page);
// Tells other nodes what keep_ids_out_of_numbers() must know of this node's sample.
Task<Status> note_id_field(Call& call, Instant deadline);
// For a node that has no note of the sample: finds that from the collection's first feature.
Task<Status> work_out_id_field(Call& call, CollectionId collection);

// GDAL gives a feature that lacks the field `id` its own id there, and makes 0 of that if the sample has made
// it a field of numbers.
Task<Status> keep_ids_out_of_numbers(Call& call, Page& page);

}  // namespace varde::api
