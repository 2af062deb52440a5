// Refusing a workspace's commit, so that no other try of it can land afterwards.
#include <fmt/ranges.h>

#include <ranges>

#include "base/rules.h"
#include "coordinator/commit/retries.h"
#include "coordinator/workspace/landing.h"

namespace varde {

// It lies beside the workspace's record, and so costs no further shard.
Change Lander::refusal_record(BytesView result, bool by_key_alone) const {
  Bytes name = encode(std::pair(id_, request_.retry_key)) + session_.user;
  if (!by_key_alone) name = encode(std::vector{name, request_.message, request_.shown});
  Change record = make_retry_record(name, record_row(id_).id.home, result);
  record.row.layer = kRefusedLandingsLayer;
  return record;
}

// Before format 5, one was recorded by the key alone.
Task<Result<std::optional<Row>>> Lander::find_refusal() {
  if (request_.retry_key.empty()) co_return std::nullopt;
  std::vector<FetchRequest::Wanted> wanted{{refusal_record({}, true).row}, {refusal_record({}, false).row}};
  // A refusal rewrites the workspace's record, so this need be no fresher than the read of that, before it.
  const ReadTime time{ReadTime::Mode::current, context_.clock.now()};
  FetchRequest::Reply reply =
      CO_TRY(harmless(co_await Reader(context_, deadline_).fetch(std::move(wanted), time)));
  co_return std::move(reply.found[reply.found[0].row ? 0 : 1].row);
}

// A refusal outlasts its workspace, though its clashes can no longer be listed.
Task<Result<Outcome>> Lander::answer_for_a_discarded_one(Error missing) {
  const std::optional<Row> record = CO_TRY(co_await find_refusal());
  if (!record) co_return missing;
  Result<Refusal> refusal = decode<Refusal>(record->feature().payload());
  if (!refusal)
    co_return Error{Errc::conflict,
                    "nothing was written: the workspace had clashes, and has since been discarded"};
  if (refusal->conflicts) co_return Outcome{.refused = std::move(refusal->conflicts)};
  co_return std::move(refusal->error);
}

// Fails, to stop the planning, if another try of this request has been refused.
Task<Status> Lander::heed_refusal() {
  const std::optional<Row> record = CO_TRY(co_await find_refusal());
  if (!record) co_return Done{};
  if (Result<Refusal> refusal = decode<Refusal>(record->feature().payload())) {
    refused_ = std::move(refusal->conflicts);
    was_denied_ = true;
    co_return std::move(refusal->error);
  }
  const Listing listing{id_, decode_trusted<Timestamp>(record->feature().payload())};
  Result<Conflicts> listed = co_await list(listing, kConflictsInRefusal, /*pin=*/true);
  // Nobody may be waiting for this try, so a newer listing must not take the pin of the editor's own.
  if (listed.is(Errc::history_gone))
    listed = co_await list({id_, context_.clock.now()}, kConflictsInRefusal, /*pin=*/false);
  refused_ = CO_TRY(std::move(listed));
  co_return Error{Errc::conflict};
}

// A try that the client gave up on may still be on its way, so a refusal is recorded before it is told. That
// rewrites the workspace's record, so whatever another try has planned meanwhile must be planned again.
Task<Result<Plan>> Lander::plan_refusal(Timestamp base, bool for_approval) {
  Conflicts listed = CO_TRY(co_await conflicts(kConflictsInRefusal, ""));
  if (listed.list.empty() && !for_approval) {  // Undone since.
    CO_TRY(co_await Reader(context_, deadline_).pause());
    co_return co_await plan_landing();
  }
  if (request_.retry_key.empty() || !enforced("final-landing-refusals")) {
    refused_ = std::move(listed);
    co_return Error{Errc::conflict};
  }
  Draft draft =
      CO_TRY(co_await Draft::read_open({context_, deadline_}, session_, id_, present_for(session_)));
  if (draft.record.about.base != base) co_return co_await plan_landing();
  CO_TRY(co_await heed_refusal());
  Plan plan = std::move(draft).touch();
  plan.changes.push_back(refusal_record(encode(CO_TRY(verify<Listing>(context_, listed.up_to)).up_to)));
  refused_ = std::move(listed);
  co_return plan;
}

Task<Result<Plan>> Lander::plan_refusal_for_rules(Draft draft) {
  if (CO_TRY(co_await inspection_.is_outdated(deadline_))) co_return co_await plan_landing();
  const Refusal refusal{0, {Errc::conflict}, Conflicts{.violations = inspection_.violations()}};
  refused_ = refusal.conflicts;
  if (request_.retry_key.empty()) co_return refusal.error;
  Plan plan = std::move(draft).touch();
  plan.changes.push_back(refusal_record(encode(refusal)));
  co_return plan;
}

// This too is recorded, since its cause may end while another try is on its way.
Result<Plan> Lander::plan_denial(Draft draft, Error reason) {
  if (request_.retry_key.empty()) return reason;
  Plan plan = std::move(draft).touch();
  plan.changes.push_back(refusal_record(encode(Refusal{.error = reason})));
  denied_ = std::move(reason);
  return plan;
}

// The rest of the edit may make no sense without that part. So its owner is told, and accepts by a rebase.
Plan Lander::plan_refusal_for_losses(Draft draft) {
  std::set<std::string> names;
  for (auto& [name, told] : draft.record.lost) {
    told = true;
    if (name == WorkspaceRecord::kLostArea) continue;
    names.insert(session_.may_read(name) ? fmt::format("'{}'", name) : "a collection that you may not read");
  }
  std::vector<std::string> causes;
  if (draft.record.lost.contains(WorkspaceRecord::kLostArea)) causes.emplace_back("an area was lost");
  if (!names.empty()) causes.push_back(fmt::format("{} has been deleted", fmt::join(names, ", ")));
  const Error reason = fail(names.empty() ? Errc::unprocessable : Errc::deleted,
                            "nothing was written: {}, and with it whatever the workspace wrote there. Look "
                            "over its changes, and rebase if the rest should land",
                            fmt::join(causes, " and "));
  Plan plan = std::move(draft).touch();
  if (!request_.retry_key.empty()) plan.changes.push_back(refusal_record(encode(Refusal{.error = reason})));
  denied_ = reason;
  return plan;
}

}  // namespace varde
