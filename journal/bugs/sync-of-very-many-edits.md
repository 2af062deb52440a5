# A sync of very many small edits could run out of time

- **Found by** a developer, who listed it.
- **It showed** as 429 after 8 s, for a batch that fitted in one request's 64 MiB.
- **Cause.** Only the size of a batch sent it through a workspace in parts.
- **Fix.** So do over 300,000 edits.
- **Test.** `test_very_many_edits_go_in_parts_however_small_they_are`, with a lower limit. The 429 itself was not repeated: on one node of a busy machine, a request with 420,000 updates succeeded in 9.1 s.
  In parts, no request took over 1.3 s, also with 900,000.
  `test_parts_with_additions_and_deletions_land_once_and_together` cuts such a sync off at every step.
- **Cost.** With its import and checkout, the run with 420,000 took 322 s in parts and 149 s whole, once each. Nearly all of that is the client's.
- **Left.** Another program that sends such a batch whole can still get 429.
