# Headers were counted nowhere

**Found** by an independent tester (a model) of rights and HTTP.

**Seen.** 1,200 unfinished requests without a token, each with 960 KB of headers, made a node of 512 MB take 2.4 GB.

**Cause.** Only bodies were charged. The input buffer also kept its room after use, and the limit on a head applied to each piece of it.

**Fix.** A head of over 2 KB is charged like a body until its answer, as are pipelined bytes. The buffer is freed, and the limit is on the sum.

**Test.** `tests/api/test_large_heads.py`.

**Cost.** Large heads can get 429.
