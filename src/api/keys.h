// The Idempotency-Key. A request's result is recorded where its change is made, in the same step, and a
// refusal is recorded there before it is told. So once any try has been answered, no other has an effect.
//
// Writes of features, commits and reverts make their own records, in db/. Holds, splits, trust-disk and the
// routes of backups and of joining have none, since a second try of theirs undoes nothing.
#pragma once

#include "api/routes.h"

namespace varde::api {

// Runs the route, unless a try with the same key has settled the request.
Reply run_once(Call& call, const Route& route);

// Whether other tries must be kept from ending otherwise. Even a 400 may rest on what is stored.
bool is_final(const Error& error);

// Of the key, the user and the request as it was sent. It needs a key.
Task<RequestDigest> digest_of(const Call& call);

// Records Call::keyed now, for a request that finds its change made, and that may yet fail.
Task<Status> remember(Call& call, Instant deadline);

// For a keyed write, which cannot tell where its record belongs while its collection does not exist. The
// catalogue keeps the refusal instead, so that whoever learns of the collection has learnt of that too.
// Errc::stale if the collection has just been made, or the definitions have changed after that revision.
Task<Status> remember_missing(Call& call, std::string collection, uint64_t revision, Error refusal);
// After the write has looked for its collections, whose topics these are.
Task<Status> check_not_refused(const Call& call, std::set<uint16_t> topics);

// As in ../db/keys.h.
Task<Status> remember_misfit(Call& call, CollectionId collection, Error refusal, Instant deadline);

}  // namespace varde::api
