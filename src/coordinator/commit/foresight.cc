// A transaction's writes, made but not stored.
#include "coordinator/commit/writes.h"
#include "coordinator/parts.h"
#include "coordinator/pieces/drafted.h"
#include "coordinator/search/searches.h"

namespace varde {

bool Database::has_references(CollectionId collection) const {
  const Context& context = parts_->context;
  const std::shared_ptr<const Ruling> ruling = context.rule_book.of(context.catalog.view(), collection);
  return ruling && !ruling->referrals.empty();
}

Task<Result<std::vector<Oversight>>> Database::oversights_of(Session& session, const Transaction& transaction,
                                                             Instant deadline) {
  const Context& context = parts_->context;
  Rewriter rewriter(context, session, transaction, deadline);
  co_await rewriter.identify(context.env.random().next());
  if (session.seen > context.clock.now()) CO_TRY(co_await await_snapshot(context, session.seen));
  Reader reader(context, deadline);
  const auto drop = [](std::vector<Rewrite> /*rewrites*/) -> Task<Status> { co_return Done{}; };
  const ReadTime now{ReadTime::Mode::fresh, session.token.value_or(kNever)};
  if (transaction.workspace == kLiveMap) {
    CO_TRY(co_await rewriter.run({now}, drop));
  } else {
    const Draft draft = CO_TRY(co_await Draft::read_open(reader, session, transaction.workspace, now));
    const std::map<CollectionId, uint8_t>& reshapings = draft.record.reshapings;
    const auto find_heirs = [&] { return heirs_after(reader, draft, rewriter.cuts(), reshapings); };
    CO_TRY(co_await rewriter.run(draft.view(), drop, /*follows_cuts=*/!reshapings.empty(), find_heirs));
  }
  std::vector<Premise> unused;
  co_return co_await rewriter.oversights(unused);
}

}  // namespace varde
