#include "coordinator/workspace/keys.h"

#include "coordinator/commit/retries.h"
#include "coordinator/workspace/workspaces.h"

namespace varde {
namespace {

Change record_of_misfit(const RequestDigest& request, Error why = {}) {
  return make_retry_record("misfit " + encode(request), std::nullopt,
                           encode(Refusal{.error = std::move(why)}));
}

Change record_of_shape(BytesView name, Key home, BytesView shape = {}) {
  Change record = make_retry_record(name, home, shape);
  record.row.layer = kKeptShapesLayer;
  return record;
}

}  // namespace

FeatureId Keys::record_of(WorkspaceId workspace, const RequestDigest& request) {
  return {record_row(workspace).id.home, request[0] ^ request[1]};
}

Task<Result<std::optional<Keys::Settled>>> Keys::find(Session& session, Instant deadline) {
  const std::optional<Row> record =
      CO_TRY(harmless(co_await find_retry_record(context_, retry_row(*session.record), deadline)));
  if (!record) co_return std::nullopt;
  advance(session, record->version);
  const BytesView result = record->feature().payload();
  if (const auto refusal = Refusal::from(result)) co_return std::optional<Settled>(refusal->error);
  co_return std::optional<Settled>(CO_TRY(decode<Workspace>(result)));
}

Task<Result<std::optional<Keys::Settled>>> Keys::refuse(Session& session, Error why, Instant deadline) {
  const auto plan = [&](auto refusal) -> Task<Result<Plan>> {
    if (refusal) CO_TRY(co_await check_unsettled(context_, session, deadline));
    co_return Plan{.changes = {make_retry_record(*session.record, encode(Refusal{.error = why}))}};
  };
  const Result<Timestamp> recorded = co_await committer_.commit(plan, deadline);
  if (recorded) co_return std::nullopt;
  std::optional<Settled> first = CO_TRY(co_await find(session, deadline));
  if (!first) co_return harmless(recorded.error());
  co_return std::move(first);
}

Task<Result<Workspace>> Keys::refuse_opening(Session& session, const std::string& retry_key, Error why,
                                             Instant deadline) {
  return workspaces_.refuse_opening(session, retry_key, std::move(why), deadline);
}

Task<Result<std::optional<Row>>> Keys::find(FeatureId record, Instant deadline) {
  return find_retry_record(context_, retry_row(record), deadline);
}

Task<Status> Keys::refuse_misfit(RequestDigest request, CollectionId collection, Error why,
                                 Instant deadline) {
  const Change record = record_of_misfit(request, std::move(why));
  const auto plan = [&](auto refusal) -> Task<Result<Plan>> {
    if (refusal && CO_TRY(co_await find_retry_record(context_, record.row, deadline))) co_return Plan{};
    // The premise puts it under the collection's fence.
    co_return Plan{.premises = {{{.collection = collection, .id = record.row.id}, context_.clock.now()}},
                   .changes = {record}};
  };
  CO_TRY(harmless(co_await committer_.commit(plan, deadline)));
  co_return Done{};
}

Task<Status> Keys::check_no_misfit(RequestDigest request, Instant deadline) {
  const std::optional<Row> record =
      CO_TRY(harmless(co_await find_retry_record(context_, record_of_misfit(request).row, deadline)));
  if (record) co_return CO_TRY(decode<Refusal>(record->feature().payload())).error;
  co_return Done{};
}

// It has the form of a transaction's record, which backups know.
Task<Status> Keys::note(Bytes fact, Key home, Instant deadline) {
  return insert(make_retry_record(fact, home, encode(uint64_t{0})), deadline);
}

Task<Status> Keys::keep_shape(Bytes name, Key home, Bytes shape, Instant deadline) {
  return insert(record_of_shape(name, home, shape), deadline);
}

Task<Result<std::optional<Bytes>>> Keys::kept_shape(Bytes name, Key home, Instant deadline) {
  const RowKey row = record_of_shape(name, home).row;
  const std::optional<Row> record = CO_TRY(harmless(co_await find_retry_record(context_, row, deadline)));
  co_return record ? std::optional(Bytes(record->feature().payload())) : std::nullopt;
}

Task<Status> Keys::insert(Change record, Instant deadline) {
  const auto plan = [&](auto refusal) -> Task<Result<Plan>> {
    if (refusal == Vote::Kind::mismatched) co_return Error{Errc::exists};
    co_return Plan{.changes = {record}};
  };
  CO_TRY(co_await committer_.commit(plan, deadline));
  co_return Done{};
}

Task<Result<bool>> Keys::is_noted(Bytes fact, Key home, Instant deadline) {
  const RowKey row = make_retry_record(fact, home, "").row;
  co_return CO_TRY(harmless(co_await find_retry_record(context_, row, deadline))).has_value();
}

}  // namespace varde
