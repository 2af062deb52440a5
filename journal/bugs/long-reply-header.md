# One long header made nginx drop every node

**Found** by an independent tester (a model) of rights and HTTP.

**Seen.** Three reads of a feature with 240 names in `properties` got 502 from the documented nginx, which then shut everybody out for 10 s.

**Cause.** The receipt, a header, holds the names. nginx takes over 4 KB of headers for a failing server. A long `X-Forwarded-Host` did the same through `Location`.

**Fix.** With long names the receipt covers every field, and so names none. A host name that the DNS cannot have is not repeated, and `Varde-Changes` takes only the room that is left. A larger buffer in the recipe would have left sites that follow the old one exposed.

**Test.** `test_no_request_makes_a_reply_that_nginx_takes_for_a_failure`.

**Cost.** Such a receipt clashes with changes to other fields too.
