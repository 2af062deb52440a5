// There are names whose type GDAL cannot take from a schema. It types those by the collection's first page,
// and forces later values into that type, so that 2.6 would become 2. That page is therefore written to lead
// it to a type that holds every value.
#pragma once

#include "api/collection/dataset.h"

namespace varde::api {

bool gdal_must_sample(BytesView key);  // The key has its quotes.
bool has_text_id(Feature feature);
bool is_sample_for_gdal(const Call& call);

// Spells a few values otherwise, such as 2 as 2.0. Fails if no spelling would do.
Task<Status> widen_sample_for_gdal(Call& call, CollectionId collection, Page& page);

// Spells ids and long integers so that it reads them whole, or fails.
Task<Status> spell_for_gdal(Call& call, const Dataset& dataset, Page& page);

// It also types each later page by itself, and would give the text 1-2-3 as 2001/02/03. This prevents that.
// In the sample, it gives the layer the empty fields `_id`, `_rev` and `varde:unused`.
Task<Status> keep_text_for_gdal(Call& call, Page& page);

}  // namespace varde::api
