#include "coordinator/workspace/landing.h"

namespace varde {

// The commit's own inspection, without its plan. A feature that clashes is judged as the workspace has it.
Task<Result<Violations>> Lander::violations() {
  CO_TRY(harmless(co_await context_.catalog.refresh(deadline_)));
  const Draft draft =
      CO_TRY(co_await Draft::read_open({context_, deadline_}, session_, id_, present_for(session_)));
  if (!inspection_.is_needed() || draft.record.extent.empty()) co_return Violations();
  allow_time_for(draft.record);
  constexpr size_t kMemoryPerRow = 256;
  CO_TRY(co_await session_.hold(Session::Need::inspected, kMemoryPerRow * draft.record.rows, deadline_));
  context_.clock.observe(draft.at());
  reviewed_ = CO_TRY(co_await Reader(context_, deadline_).fresh_time(draft.record.extent));
  advance(session_, reviewed_);
  to_merge_ = CO_TRY(co_await review(draft, draft.record.about.base, reviewed_));
  CO_TRY(co_await kindred_of(draft, reviewed_, to_merge_)).fold(to_merge_);
  std::erase_if(to_merge_, [](const Finding& finding) { return finding.clash; });
  const std::vector<Merge> merges = CO_TRY(co_await work_out_merges(draft));
  Plan unused;
  const Status obeys = co_await inspect(draft, merges, unused);
  if (inspection_.violations().empty()) CO_TRY(obeys);
  co_return inspection_.violations();
}

}  // namespace varde
