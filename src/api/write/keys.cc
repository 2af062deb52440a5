#include "api/write/keys.h"

#include <simdjson.h>

#include "api/collection/rules.h"
#include "api/write/conflicts.h"
#include "base/hash.h"
#include "coordinator/commit/writes.h"
#include "coordinator/workspace/keys.h"

namespace varde::api {
namespace {

constexpr Duration kTimeToRecord = 1500ms;  // Beyond the request's deadline.
constexpr size_t kLongestDetail = 1000;     // A refusal may quote the request.
constexpr uint32_t kConflictsInRefusal = 1000;

bool is_about_a_pin(const Route& route) { return route.path.starts_with("/snapshots"); }

// A request over very many shards may have taken longer than others have.
Instant unless_overrun(const Call& call, Instant deadline) {
  return call.env.now() < deadline ? deadline : call.env.now() + kTimeToRecord;
}

Reply run_if_awaited(Call& call, const Route& route) {
  // It may have lain in a paused node's socket, while its client went on to other things.
  if (call.session.gone && call.session.gone()) co_return client_has_gone();
  if (call.request.age && call.request.age() >= kRequestTime) co_return request_is_too_old();
  co_return co_await route.handler(call);
}

// As run_if_awaited(), in the time that the search for an earlier try has left.
Reply run_as_first_try(Call& call, const Route& route, Instant began) {
  call.session.spent += call.env.now() - began;
  return run_if_awaited(call, route);
}

Reply run_without_key(Call& call, const Route& route) {
  if (!call.session.unkeyed) {
    const Duration age = call.request.age ? call.request.age() : 0s;  // It includes what it has spent here.
    call.session.unkeyed.emplace(call.env.now() + kRequestTime - std::max(age, call.session.spent),
                                 call.session.gone);
  }
  CO_TRY(call.session.unkeyed->allowance(call.env.now()));
  co_return co_await route.handler(call);
}

Reply replay(Call& call, const Route& route, KeyedRequest record) {
  if (record.refusal) co_return refusal_in(call, record);
  if (route.retry == Route::Retry::catalogue_anew) {
    call.earlier = std::move(record);
    co_return co_await route.handler(call);
  }
  co_return record.note.empty() ? no_content() : respond(route.status, kJson, std::move(record.note));
}

Reply replay(Call& call, const Route& route, Keys::Settled settled) {
  if (const Error* refusal = std::get_if<Error>(&settled)) {
    if (route.handler != rebase_workspace || refusal->code != Errc::conflict) co_return *refusal;
    // A new listing takes the pin of the editor's last one.
    if (call.session.gone && call.session.gone()) co_return *refusal;
    const Result<Conflicts> now =
        co_await call.database.conflicts(call.session, call.workspace, kConflictsInRefusal, "");
    if (!now) co_return *refusal;
    co_return co_await refuse(call, *now, refusal->detail);
  }
  const Workspace& workspace = std::get<Workspace>(settled);
  if (route.status == 204) co_return no_content();
  if (route.handler == rebase_workspace) co_return respond(200, JsonText::object({{"base", workspace.base}}));
  const auto describe = [&] { return respond_with_new(call, workspace); };
  co_return respond(200, kJson, CO_TRY(co_await look_up(call, describe)).body);
}

// This try may have used up its own time before it learnt of the other.
template <class Record>
Reply replay_in_time(Call& call, const Route& route, Record record, Instant began) {
  call.session.spent = std::clamp<Duration>(call.env.now() - began - kTimeToRecord, 0s, kRequestTime - 250ms);
  return replay(call, route, std::move(record));
}

Reply run_once_in_the_catalogue(Call& call, const Route& route) {
  const Instant began = call.env.now(), deadline = call.deadline() + kTimeToRecord;
  CO_TRY(co_await call.catalog.refresh(call.env.now() + kCatalogPatience));
  call.keyed = co_await new_record(call, is_about_a_pin(route));
  const auto find = [&] { return call.database.keys().find(*call.keyed, unless_overrun(call, deadline)); };
  std::optional<KeyedRequest> record = CO_TRY(harmless(co_await find()));
  if (!record) {
    Result<HttpResponse> response = co_await run_as_first_try(call, route, began);
    if (const KeyedRequest* made = call.catalog.view().request_with(call.keyed->digest)) {
      record = *made;
    } else if (response || is_final(response.error())) {
      if (!response) call.keyed->refusal = as_recorded(response.error());
      if (const Status remembered = co_await remember(call, unless_overrun(call, deadline)); !remembered) {
        record = CO_TRY(co_await find());
        if (!record) co_return remembered.error();
      }
    }
    if (!record || record->attempt == call.keyed->attempt) co_return std::move(response);
  }
  co_return co_await replay_in_time(call, route, *std::move(record), began);
}

Reply run_once_in_a_workspace(Call& call, const Route& route) {
  const Instant began = call.env.now(), deadline = call.deadline() + kTimeToRecord;
  Keys& keys = call.database.keys();
  call.session.record = Keys::record_of(call.workspace, co_await digest_of(call));
  std::optional<Keys::Settled> first = CO_TRY(co_await keys.find(call.session, call.deadline()));
  if (!first) {
    Result<HttpResponse> response = co_await run_as_first_try(call, route, began);
    if (response ? response->status < 400 : !is_final(response.error())) co_return std::move(response);
    const Error why = response ? Error{Errc::conflict, "nothing was written: some clashes had no answer"}
                               : as_recorded(response.error());
    first = CO_TRY(co_await keys.refuse(call.session, why, unless_overrun(call, deadline)));
    if (!first) co_return std::move(response);
  }
  co_return co_await replay_in_time(call, route, *std::move(first), began);
}

Reply open_once(Call& call, const Route& route) {
  const Instant deadline = call.deadline() + kTimeToRecord;
  Result<HttpResponse> response = co_await run_if_awaited(call, route);
  if (response || !is_final(response.error())) co_return std::move(response);
  const std::string key = CO_TRY(call.retry_key_with_body());
  co_return respond_with_new(
      call, CO_TRY(co_await call.database.keys().refuse_opening(
                call.session, key, as_recorded(response.error()), unless_overrun(call, deadline))));
}

}  // namespace

bool is_final(const Error& error) {
  const int status = problem(error).status;
  return status >= 400 && status < 429;
}

Reply run_once(Call& call, const Route& route) {
  if (route.method == "GET") return route.handler(call);
  // A malformed key is refused before this.
  if (!call.header("idempotency-key")) return run_without_key(call, route);
  switch (route.retry) {
    case Route::Retry::catalogue:
    case Route::Retry::catalogue_anew:
      return run_once_in_the_catalogue(call, route);
    case Route::Retry::home:
      return run_once_in_a_workspace(call, route);
    case Route::Retry::opening:
      return open_once(call, route);
    case Route::Retry::reads:
    case Route::Retry::its_own:
    case Route::Retry::unrecorded:
      break;
  }
  return run_if_awaited(call, route);
}

Task<RequestDigest> digest_of(const Call& call) {
  Hasher hasher;
  hasher.add(encode(std::vector<std::string>{call.request.method, call.request.target,
                                             std::string(call.header("content-crs").value_or(""))}));
  Meter meter(call.env);
  co_await hash_in_slices(meter, hasher, call.request.body);
  co_return RequestDigest{digest_of_key(call), hasher.finish()[0]};
}

Error as_recorded(Error refusal) {
  if (refusal.detail.size() > kLongestDetail || !simdjson::validate_utf8(refusal.detail))
    refusal.detail = "an earlier try of this request was refused";
  return refusal;
}

uint64_t digest_of_key(const Call& call) {
  return hash128(encode(std::string(*call.header("idempotency-key"))) + call.session.user)[0];
}

Task<KeyedRequest> new_record(Call& call, bool frequent) {
  const RequestDigest digest = co_await digest_of(call);
  Session present;
  call.database.catch_up(present);
  co_return KeyedRequest{.digest = digest,
                         .attempt = call.env.random().next(),
                         .at = *present.token,
                         .frequent = frequent,
                         .edition = call.catalog.view().edition};
}

Task<Status> remember(Call& call, Instant deadline) {
  if (!call.keyed) co_return Done{};
  const Status remembered = co_await call.catalog.remember(*call.keyed, "", std::nullopt, deadline);
  if (remembered) co_return Done{};
  co_return Error{Errc::unavailable, remembered.error().detail};
}

}  // namespace varde::api
