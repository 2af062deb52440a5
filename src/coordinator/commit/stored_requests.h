// Every host caches the catalogue, so it keeps only the newest records of keyed requests. Its leader stores
// the others as retry rows, and only then has the catalogue drop them. See catalog/state/requests.h.
#pragma once

#include "coordinator/commit/committer.h"

namespace varde {

class StoredRequests {
 public:
  StoredRequests(const Context& context, Committer& committer);

  // The record of any try of that request, up to this host's edition of the catalogue. It asks a shard only
  // if records of that kind have been stored. Errc::outcome_unknown if it cannot tell.
  Task<Result<std::optional<KeyedRequest>>> find(KeyedRequest request, Instant deadline);

 private:
  Task<> keep_storing();
  [[nodiscard]] std::vector<KeyedRequest> next_batch() const;
  Task<Status> store(std::vector<KeyedRequest> batch);

  const Context& context_;
  Committer& committer_;
  Scope chores_;
};

}  // namespace varde
