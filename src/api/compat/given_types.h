// A layer keeps the types with which it was opened, and would cut or drop a later value that they cannot
// hold. So they are recorded, and a page with such a value is refused.
#pragma once

#include "api/http/call.h"

namespace varde::api {

using GivenTypes = std::map<Bytes, uint32_t>;  // By key, the kinds of value that the field can hold.

// These are about the call's opening and collection. A layer also opens while nothing can be written, and its
// pages are then not checked.
Task<> record_given_types(Call& call, GivenTypes types);
Task<Status> check_given_types(Call& call, const Page& page);

}  // namespace varde::api
