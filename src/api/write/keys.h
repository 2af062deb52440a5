// The Idempotency-Key. A request's result is recorded where its change is made, in the same step, and a
// refusal is recorded there before it is told. So once any try has been answered, no other has an effect.
//
// Each row of the table of routes says where its record is made: see Route::Retry.
#pragma once

#include "api/routes.h"

namespace varde::api {

// Runs the route, unless a try with the same key has settled the request.
Reply run_once(Call& call, const Route& route);

// Whether other tries must be kept from ending otherwise. Even a 400 may rest on what is stored.
bool is_final(const Error& error);

// Of the key, the user and the request as it was sent. It needs a key.
Task<RequestDigest> digest_of(const Call& call);
uint64_t digest_of_key(const Call& call);  // The first half of that.

Error as_recorded(Error refusal);  // Short, and fit for a backup.
Task<KeyedRequest> new_record(Call& call, bool frequent);

// Records Call::keyed now, for a request that finds its change made, and that may yet fail.
Task<Status> remember(Call& call, Instant deadline);

}  // namespace varde::api
