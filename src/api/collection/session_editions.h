// A session token ends with the newest edition of the collections that its client has met. A node without the
// catalogue can then tell whether its copy would take that client backwards. It is not signed, since a forged
// one harms only its sender.
#pragma once

#include "api/http/call.h"

namespace varde::api {

std::string edition_for_token(const Call& call);

bool client_knows_newer_collections(const Call& call);

// Whether this host's copy may describe Call::collection, or else list them all, if a shard knows of no later
// change. Shards are not told of new collections, nor always of the beginning and end of a check of rules.
bool shards_can_vouch_for_descriptions(const Call& call);

}  // namespace varde::api
