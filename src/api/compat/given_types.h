// A layer keeps the types with which it was opened, and would cut or drop a later value that they cannot
// hold. So they are recorded, and a page with such a value is refused.
#pragma once

#include "api/http/call.h"

namespace varde::api {

using GivenTypes = std::map<Bytes, uint32_t>;  // By key, the kinds of value that the field can hold.

// These are about the call's opening and collection. A layer also opens while nothing can be written, and its
// pages are then checked only at the host that opened it.
Task<> record_given_types(Call& call, CollectionId collection, GivenTypes types);
Task<Status> check_given_types(Call& call, CollectionId collection, const Page& page);
// For QGIS, which gets the refusal after its last page.
Task<Status> check_given_types_at_the_end(Call& call, CollectionId collection, Page& page);

}  // namespace varde::api
