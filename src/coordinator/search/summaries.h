// What describes a collection as a whole: its size and extent, and the traits of its features.
#pragma once

#include "coordinator/context.h"
#include "shard/protocol/canvass.h"

namespace varde {

// Among many hosts a summary does not wait for the slowest. The last whole one, which every host is told of,
// makes up for them.
class Summaries {
 public:
  explicit Summaries(const Context& context);

  Task<Result<std::vector<CollectionSummary>>> of(std::vector<CollectionId> collections);

 private:
  struct Recollection {
    Instant at;
    Totals totals;
  };

  Task<Status> ask_all(std::vector<CollectionId> collections);
  Task<> ask_most(std::vector<CollectionId> collections);
  Task<> renew(std::vector<CollectionId> collections);
  Task<> spread(std::map<CollectionId, Totals> totals);
  void keep(CollectionId collection, const Totals& totals, Duration lifetime);
  [[nodiscard]] bool recalls(std::span<const CollectionId> collections, Duration age) const;

  const Context& context_;
  std::map<CollectionId, std::pair<Instant, CollectionSummary>> kept_;  // With their expiry.
  std::map<CollectionId, Recollection> recalled_;
  Scope spreading_, renewing_;
};

Task<Result<Traits>> survey_collection(const Context& context, Session& session, WorkspaceId workspace,
                                       CollectionId collection, bool with_remnants);

}  // namespace varde
