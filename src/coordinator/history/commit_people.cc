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
  const auto noted = [&] { return find_authors(context, {kEverywhere}, {commit}, deadline); };
  const bool reads_all = has_role(session, Account::Role::reader);
  People people;
  if (reads_all) people = CO_TRY(co_await noted())[commit];
  const CatalogView& view = context.catalog.view();
  if (!people.authors.empty() && commit > view.retries_horizon) co_return people;
  auto commits = CO_TRY(co_await trace_commits(context, session, commit, deadline)).commits;
  const size_t hidden = std::erase_if(commits, [&](const auto& traced) {
    return !may_read_any(session, context.catalog.view(), traced.second.collections);
  });
  // A note does not say which collections its commit changed.
  if (!reads_all && hidden == 0 && !commits.empty()) people = CO_TRY(co_await noted())[commit];
  for (const auto& [id, trace] : commits) {
    people.add(trace.author, trace.approver);
    people.add(trace.credits);
  }
  co_return people;
}

}  // namespace varde
