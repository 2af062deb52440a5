#include "coordinator/workspace/own_ties.h"

#include "coordinator/parts.h"
#include "coordinator/pieces/fetch_each.h"

namespace varde {

Task<Result<OwnTies>> Database::own_ties(Session& session, WorkspaceId workspace,
                                         std::span<const FeatureKey> features, Instant deadline) {
  Reader reader(parts_->context, deadline, &session);
  const Draft draft = CO_TRY(co_await Draft::read_open(reader, session, workspace, {ReadTime::Mode::fresh}));
  OwnTies own{draft.record.about.base};
  const auto note = [&](size_t place, const Row& row) {
    if (!decode_trusted<Ties>(row.feature().payload()).steps.empty()) own.features.insert(features[place]);
  };
  if (draft.record.has_ties)
    CO_TRY(co_await fetch_each(reader, features, ties_layer(workspace, 0), draft.view().time, note));
  co_return own;
}

}  // namespace varde
