// Checks the features that a collection has against the rules that are proposed for it, and then accepts or
// refuses those in the catalogue.
//
// It first fences the shards, and from then on every write is held against the proposal. So whatever could
// break it has stayed as it was, and is found wherever the pages begin and whatever their times.
#pragma once

#include "coordinator/context.h"

namespace varde {

class Proposals {
 public:
  explicit Proposals(const Context& context);

  // Starts the check unless some host is at it, and waits for its end. The catalogue then has the result.
  Task<> settle(CollectionId collection, uint64_t proposal, Instant until);

 private:
  void start_check(CollectionId collection, uint64_t proposal);
  Task<> check(CollectionId collection, uint64_t proposal);
  Task<> hold_lease(uint64_t proposal);
  Task<> adopt_orphans();

  const Context& context_;
  std::set<uint64_t> running_;
  Signal ended_{context_.env};
  Scope tasks_;
};

}  // namespace varde
