#include "base/check.h"

#include <fmt/core.h>

#include <cstdlib>

#include "base/result.h"

namespace varde {

void check_failed(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: check failed: {}\n", file, line, condition);
  std::abort();
}

void detail::throw_wrong_side() { throw std::logic_error("a Result was taken for what it does not hold"); }

}  // namespace varde
