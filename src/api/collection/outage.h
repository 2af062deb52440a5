// While some shards have no majority, GDAL can still read elsewhere. Their surviving replicas speak for their
// fields, but may lack the last commits. So the host keeps the fields that it gave to such an opening, and
// refuses a page that has others.
#pragma once

#include "api/http/call.h"

namespace varde::api {

bool is_in_an_outage(const Call& call);  // Its opening began in one, and it has no session token.
Task<Result<Traits>> traits_of(Call& call,
                               CollectionId collection);  // As Database::survey() for any other opening.
Task<Status> check_fields_were_given(Call& call, CollectionId collection, const Page& page);

}  // namespace varde::api
