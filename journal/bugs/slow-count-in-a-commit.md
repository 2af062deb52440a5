# A commit could not rest on a slow count

**Found** by reading.

**Seen.** A count that takes over 8 s is answered, but a commit that had to count again got 503 or 504 every time.

**Cause.** The recount earned time only for a copy of its reader, and not for the request or the commit.

**Fix.** It earns time through the session. If it has used most of the commit's, the commit begins again with the renewed receipts, once.

**Test.** `SlowCount.HasThatTimeAlsoInACommit`.

**Cost.** Such a commit may take as long as its count, and 8 s more. The check of a restored collection's count needed nothing, since its route has no such limit.
