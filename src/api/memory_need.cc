#include "api/memory_need.h"

#include "api/http/compression.h"
#include "api/sync/push.h"

namespace varde::api {
namespace {

// Measured: see journal/one-account-of-memory.md.
constexpr size_t kPerByteOfUrl = 32;  // A filter is compiled.
constexpr size_t kPerByteOfBody = 8, kPerByteOfEdits = 20;

}  // namespace

size_t memory_for_input(const Call& call, const Route& route) {
  const size_t body = route.handler == sync_copy
                          ? kPerByteOfEdits * std::min(size_of_edits(call), kLargestEdits)
                          : kPerByteOfBody * call.request.body.size();
  return kPerByteOfUrl * call.request.target.size() + body;
}

}  // namespace varde::api
