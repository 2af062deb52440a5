// Who made a commit, from its notes or else from history.
#include "coordinator/commit/authors.h"
#include "coordinator/history/revert.h"
#include "coordinator/parts.h"
#include "coordinator/rights.h"
#include "coordinator/search/searches.h"

namespace varde {

Task<Result<People>> Database::authors_of(const Session& session, Timestamp commit) {
  const Context& context = parts_->context;
  const Instant deadline = context.deadline();
  CO_TRY(co_await await_snapshot(context, commit));
  People people;
  // A note does not say which collections its commit changed.
  if (has_role(session, Account::Role::reader))
    people = CO_TRY(co_await find_authors(context, {kEverywhere}, {commit}, deadline))[commit];
  const CatalogView& view = context.catalog.view();
  if (view.format < kHistoryFormat || (!people.authors.empty() && commit > view.retries_horizon))
    co_return people;
  for (const auto& [id, trace] : CO_TRY(co_await trace_commits(context, commit, deadline)).commits) {
    if (!may_read_any(session, context.catalog.view(), trace.collections)) continue;
    people.add(trace.author, trace.approver);
    people.add(trace.credits);
  }
  co_return people;
}

}  // namespace varde
