# A request without a token was told routes

**Found** by an independent tester (a model) of the clients.

**Seen.** A 401 had `Varde-Route`, with a node's URL and a shard's borders, although `/cluster/routes` refuses such callers.

**Cause.** Routes were corrected for every reply.

**Fix.** A call counts as a stranger's until its token has shown more rights than `anonymous` has, and strangers get no corrections.

**Test.** `test_a_request_without_a_token_is_told_no_route`.

**Cost.** Guests' searches of public collections may take one more hop.
