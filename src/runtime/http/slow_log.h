// Says where the time of a slow request went. A line has the route's pattern in place of the path, and no
// header, body, filter or cursor, since those may hold tokens or the map's data.
#pragma once

#include "api/http/http.h"
#include "api/request_kind.h"
#include "runtime/throttle.h"

namespace varde {

// One lane's. Each kind of request has its own throttle, so that an import hides no slow search.
class SlowLog {
 public:
  // The request waited in a queue from `arrived` until `started`, and has just been answered.
  void note(const HttpRequest& request, const HttpResponse& response, Instant arrived, Instant started);

 private:
  struct OfKind {
    Throttle throttle;
    uint64_t left_out = 0;
  };
  std::array<OfKind, kRequestKinds.size()> kinds_;
};

}  // namespace varde
