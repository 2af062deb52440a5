// A request with a retry key inserts a record along with its writes, at a place that follows from the request
// alone, so that of all its tries only one can commit.
#pragma once

#include "base/hash.h"
#include "coordinator/commit/committer.h"
#include "coordinator/database.h"
#include "coordinator/search/reader.h"
#include "shard/protocol/overlay.h"

namespace varde {

// A transaction's record holds the seed of the ids that it made. Another node may convert a geometry to
// another place, so from format 3 the record of the request as it was sent has the homes that came from
// conversions too.
struct ConvertedIds {
  uint64_t seed = 0;
  std::vector<Key> homes;
};

// What a record holds in place of a result.
struct Refusal {
  uint64_t no_seed = 0;  // Makes it longer than any seed.
  Error error;
  std::optional<Conflicts> conflicts;
  bool of_the_reading = false;  // The request could not be read. Successors of its collections tell it too.
  static constexpr std::tuple kAdded{Added{4, &Refusal::of_the_reading}};

  // Other records may happen to decode as one, but none of them starts with a zero.
  static std::optional<Refusal> from(BytesView record) {
    Result<Refusal> refusal = decode<Refusal>(record);
    return refusal && refusal->no_seed == 0 ? std::optional(*std::move(refusal)) : std::nullopt;
  }
};

// The records of workspace commits that were refused. Each holds the time of its listing of conflicts,
// or else a Refusal.
inline constexpr Layer kRefusedLandingsLayer{kLiveMap, Layer::Kind::retries, 3};

// Each holds a KeyedRequest: see stored_requests.h.
inline constexpr Layer kStoredRequestsLayer{kLiveMap, Layer::Kind::retries, 4};

// Each holds a feature: see Keys::keep_shape(). From format 3.
inline constexpr Layer kKeptShapesLayer{kLiveMap, Layer::Kind::retries, 5};

inline bool invites_a_retry(const Error& error) {
  return error.code == Errc::unavailable || error.code == Errc::overloaded || error.code == Errc::disk_full ||
         error.code == Errc::deleted;
}

inline Error too_slow_to_commit() {
  return {Errc::unavailable, "the commit took longer than recent versions are kept"};
}

inline Error key_of_predecessor() {
  return {Errc::deleted, "this Idempotency-Key was used for a deleted collection of the same name"};
}

// After a request has failed, it may record that or look for an earlier try until then, and still be answered
// in time. A refusal has all the time that a commit would have had. Where the client must repeat the request
// anyway, waiting gains it little, and adds to the load.
inline Instant last_look_deadline(Env& env, Instant deadline, const Error& failure) {
  const Instant latest = deadline + 500ms;
  const bool is_refusal = !invites_a_retry(failure) || failure.code == Errc::deleted;
  return is_refusal ? latest : std::min<Instant>(env.now() + 1500ms, latest);
}

inline RowKey retry_row(FeatureId id) { return {{kLiveMap, Layer::Kind::retries}, id}; }

inline Change make_retry_record(FeatureId id, BytesView result) {
  return {retry_row(id), std::nullopt, make_note(id, box_of(id.home), result)};
}

// `request` is a hash that includes the key and the user. `result` is what a later try needs to give the same
// answer.
inline Change make_retry_record(std::array<uint64_t, 2> request, std::optional<Key> home, BytesView result) {
  const auto [place, tag] = request;
  return make_retry_record(FeatureId{home.value_or(off_map_key(place)), tag}, result);
}

inline Change make_retry_record(BytesView request, std::optional<Key> home, BytesView result) {
  return make_retry_record(hash128(request), home, result);
}

// Fails with Errc::outcome_unknown if an earlier try cannot be ruled out.
inline Task<Result<std::optional<Row>>> find_retry_record(const Context& context, RowKey row,
                                                          Instant deadline) {
  std::vector<FetchRequest::Wanted> wanted{{row}};
  auto reply = co_await Reader(context, deadline).fetch(std::move(wanted), {ReadTime::Mode::fresh});
  if (!reply) co_return Error{Errc::outcome_unknown, reply.error().detail};
  co_return std::move(reply->found.front().row);
}

// For a change to a workspace that has a retry key. Its record holds the workspace as it left it.
inline void add_record(Plan& plan, const Session& session, const Workspace& about) {
  if (session.record) plan.changes.push_back(make_retry_record(*session.record, encode(about)));
}

// Fails, to stop the planning, if another try has made that record.
inline Task<Status> check_unsettled(const Context& context, const Session& session, Instant deadline) {
  if (session.record && CO_TRY(co_await find_retry_record(context, retry_row(*session.record), deadline)))
    co_return settled_by_another_try();
  co_return Done{};
}

}  // namespace varde
