# Caches and balancers

**Caching.** Binary pages had no `Cache-Control`, and nginx served them from its cache. Replies of `/health`, OPTIONS and the server's own refusals lacked it too. It is now written where every head is
formatted, with `Date`, whose text is made once a second. That adds 62 bytes to a binary reply. `Vary` would not have helped: the same URL and headers have another answer after each commit.

**Weak ETags.** A compressing proxy turns `"x"` into `W/"x"`. Taking that in `If-Match` would be safe, since a tag names a version, but RFC 9110 forbids it. So replies with an ETag say `no-transform`,
the recipe for nginx turns gzip off, and the refusal names the cause.

**nginx repeats PUT and DELETE.** To Varde those are two requests, so only the proxy can mend it. Turning its repeats off would also end its passing over of dead nodes. The recipe gives
those two methods nginx's request id as their key, and leaves the rest without the cost of one. It does not count a 503 as a node's failure: one dead shard would then take every node out.

**A wrong guess.** I expected 502 from HAProxy for a lost reply. On a client's connection that has been used before, it closes without an answer.

**Certificates.** `varde status` reads each node's expiry from its `/metrics`, which works with older nodes and needs no new field in heartbeats. It misses a node that it cannot reach itself.
