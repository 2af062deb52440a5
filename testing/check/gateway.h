// The clients' whole view of the world: a clock, and HTTP to some nodes. Real or simulated.
#pragma once

#include "api/http/http.h"
#include "base/result.h"
#include "base/task.h"

namespace varde::check {

class Gateway {
 public:
  virtual ~Gateway() = default;
  [[nodiscard]] virtual size_t nodes() const = 0;
  [[nodiscard]] virtual Duration now() const = 0;
  virtual Task<> sleep(Duration duration) = 0;
  // Errc::unavailable if nothing was sent, Errc::outcome_unknown if no reply came. The reply's header names
  // are in lower case, and its whole content is in `body`.
  virtual Task<Result<HttpResponse>> send(size_t node, HttpRequest request, Duration timeout) = 0;
};

}  // namespace varde::check
