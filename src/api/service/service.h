// The documents that describe the service, for profiles that offer less of it.
#pragma once

#include "api/http/call.h"

namespace varde::api {

HttpResponse conformance(bool with_cql);
HttpResponse openapi_document(const Call& call, JsonText paths);

}  // namespace varde::api
