// There are names whose type GDAL cannot take from a schema. It types those by the collection's first page,
// and forces later values into that type, so that 2.6 would become 2. That page is therefore written to lead
// it to a type that holds every value.
#pragma once

#include "api/dataset.h"

namespace varde::api {

bool is_from_gdal(const Call& call);
bool names_itself_gdal(const Call& call);  // It does from 3.7, which is also the first to ask for a CRS.
bool may_be_from_gdal(const Call& call);   // Its request for the collections looks like many others.
bool gdal_must_sample(BytesView key);      // The key has its quotes.
bool is_sample_for_gdal(const Call& call);

// Spells a few values otherwise, such as 2 as 2.0. Fails if no spelling would do.
Task<Status> widen_sample_for_gdal(Call& call, CollectionId collection, Page& page);

// Spells ids and long integers so that it reads them whole, or fails.
Task<Status> spell_for_gdal(Call& call, const Dataset& dataset, Page& page);

// It names no CRS when it reads a feature by id, and takes the reply to be in its layer's. So it is offered
// only one, and gets that.
std::vector<Crs> crs_offered_to(const Call& call, const Dataset& dataset);
Result<std::optional<Crs>> crs_of_item_for_gdal(const Call& call, const Dataset& dataset);

// The first page that has rows, since a page may end early without any. It is empty only if nothing matches.
Task<Result<Page>> first_rows(Call& call, Session& session, Search search);

}  // namespace varde::api
