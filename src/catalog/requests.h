// What became of requests to the catalogue that had a retry key. A request's command and its record take
// effect together, and only if there is no such record yet, so of all its tries just one has any effect.
#pragma once

#include <array>
#include <map>

#include "base/format.h"
#include "base/result.h"
#include "catalog/rules.h"

namespace varde {

inline constexpr Format kKeyedRequestsFormat = 3;
inline constexpr size_t kMostKeyedRequests = 10'000;  // Of the frequent ones, and again of the others.

using RequestDigest = std::array<uint64_t, 2>;  // Of the key and the user, and of the rest.

struct KeyedRequest {
  RequestDigest digest{};
  uint64_t attempt = 0;  // Tells which try made this record.
  Timestamp at{};
  bool frequent = false;  // Such as those about pins, which must not crowd out the others.
  std::optional<Error> refusal;
  Bytes note;             // Owned by api/: what a later try needs to give the same answer.
  uint64_t proposal = 0;  // Of the rules that it asked for. If they fail, that becomes its refusal,
  Violations violations;  // with the first of these.
};

using KeyedRequests = std::map<RequestDigest, KeyedRequest>;

// How long a command may take, and for which request it is.
struct Errand {
  Errand(Instant until, std::optional<KeyedRequest> keyed = std::nullopt)
      : deadline(until), request(std::move(keyed)) {}

  Instant deadline;
  std::optional<KeyedRequest> request;
};

inline Error settled_by_another_try() { return {Errc::conflict, "another try has settled this request"}; }

}  // namespace varde
