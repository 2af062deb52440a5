// What became of requests to the catalogue that had a retry key. A request's command and its record take
// effect together, and only if there is no such record yet, so of all its tries just one has any effect.
//
// None is forgotten within the retry window. The older ones are stored in shards, and a mark then stands for
// all those of their kind and topic: see coordinator/commit/stored_requests.h.
#pragma once

#include <array>
#include <map>

#include "base/format.h"
#include "base/hash.h"
#include "base/result.h"
#include "base/rpc/unkeyed.h"
#include "catalog/state/rules.h"

namespace varde {

inline constexpr Format kKeyedRequestsFormat = 3;
// Of each kind: those about pins, writes to missing collections, and the others.
inline constexpr size_t kKeptKeyedRequests = 10'000;
// While shards do not take the older ones. The last are reserved for requests that are not frequent.
inline constexpr size_t kMostKeyedRequests = 60'000, kReservedKeyedRequests = 10'000;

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
  // Of the catalogue: the one in which the try found no record, and once it is recorded, the one that did so.
  uint64_t edition = 0;
  uint16_t topic = 0;  // Of a write: see topic_of().
  static constexpr std::tuple kAdded{Added{3, &KeyedRequest::edition}};

  // A mark's `at` is when its last record was stored, and its `edition` is the latest of theirs.
  [[nodiscard]] RequestDigest mark() const { return {0, 2U * topic + (frequent ? 1 : 0)}; }
  [[nodiscard]] bool is_mark() const { return digest[0] == 0; }
};

// So that a flood of writes to one missing collection sends few other writes to look for stored records.
inline uint16_t topic_of(std::string_view collection) { return 1 + hash64(collection) % 1024; }

using KeyedRequests = std::map<RequestDigest, KeyedRequest>;

// How long a command may take, and for which request it is.
struct Errand {
  Errand(Instant until, std::optional<KeyedRequest> keyed = std::nullopt,
         std::optional<UnkeyedChange> without_key = std::nullopt)
      : deadline(until), request(std::move(keyed)), unkeyed(std::move(without_key)) {}

  Instant deadline;
  std::optional<KeyedRequest> request;
  std::optional<UnkeyedChange> unkeyed;
};

inline Error settled_by_another_try() { return {Errc::conflict, "another try has settled this request"}; }

}  // namespace varde
