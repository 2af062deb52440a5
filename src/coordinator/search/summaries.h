// What describes a collection as a whole: its size and extent, and the traits of its features.
#pragma once

#include "coordinator/context.h"

namespace varde {

class Summaries {
 public:
  explicit Summaries(const Context& context) : context_(context) {}

  Task<Result<std::vector<CollectionSummary>>> of(std::vector<CollectionId> collections);

 private:
  const Context& context_;
  std::map<CollectionId, std::pair<Instant, CollectionSummary>> kept_;  // With their expiry.
};

Task<Result<Traits>> survey_collection(const Context& context, Session& session, WorkspaceId workspace,
                                       CollectionId collection, bool with_remnants);

}  // namespace varde
