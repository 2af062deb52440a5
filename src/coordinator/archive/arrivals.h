// Brings one collection into a cluster that is in use: a deleted one, or one from a backup. See "One
// collection" in README.md.
#pragma once

#include "coordinator/archive/scribe.h"

namespace varde {

class Reader;

class Arrivals {
 public:
  Arrivals(const Context& context, archive::Scribe& scribe);

  // Gives the number of a try, which its pages and its finish carry. A repeat has the same Shelved::restore.
  Task<Result<uint64_t>> begin_restore(Shelved copy, Timestamp whole_from, std::vector<Tear> tears,
                                       Instant deadline);
  // Every page must have been acknowledged. The try ends unless the copy has so many features.
  Task<Status> finish(uint64_t number, uint64_t features);

  // What a keyed request to undelete has as its KeyedRequest::proposal, until it has its outcome.
  static uint64_t undeletion(CollectionId id, std::string_view name);
  // Has the hosts copy a deleted collection. False if that has come back under this name already.
  // `adapt` is given the original, and the copy to change or refuse.
  using Adapt = std::function<Status(const Shelved& original, Collection& copy)>;
  Task<Result<bool>> begin_undeleting(CollectionId id, std::string name, Adapt adapt, Errand errand);
  // False if they are still at it by then.
  Task<Result<bool>> await_undeletion(CollectionId id, std::string name, std::optional<KeyedRequest> record,
                                      Instant until);

 private:
  Task<Status> prepare(Instant deadline);
  Task<Status> begin(Shelved copy, Timestamp whole_from, std::vector<Tear> tears, Errand errand);
  Task<Status> check_whole(Reader& reader, uint64_t number, CollectionId copy, uint64_t features);
  Task<> keep_undeleting();

  const Context& context_;
  archive::Scribe& scribe_;
  Scope chores_;
};

}  // namespace varde
