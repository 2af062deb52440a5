#include "api/memory_need.h"

#include "api/sync/push.h"

namespace varde::api {
namespace {

// See journal/one-account-of-memory.md.
constexpr size_t kPerByteOfUrl = 32;  // A filter is compiled.
constexpr size_t kPerByteOfBody = 8, kPerByteOfEdits = 20;

}  // namespace

size_t memory_for_input(const Call& call, const Route& route) {
  const size_t body = route.handler == sync_copy
                          ? kPerByteOfEdits * std::min(size_of_edits(call), kLargestEdits)
                          : kPerByteOfBody * call.request.body.size();
  return kPerByteOfUrl * call.request.target.size() + body;
}

Status check_size_of_body(const Call& call, const Route& route) {
  constexpr size_t kLargestPlainBody = 4 << 20;
  const bool lists_features = route.writes_features() || route.handler == sync_copy ||
                              route.handler == rebase_workspace || route.body == Route::kBinary;
  if (lists_features || call.request.body.size() <= kLargestPlainBody) return Done{};
  return fail(Errc::too_large, "this request's body may take {} MiB", kLargestPlainBody >> 20);
}

}  // namespace varde::api
