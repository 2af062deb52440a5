# Two kinds of count could not end early

- **Found by** CI, where `test_a_count_takes_the_time_that_its_filter_needs` once got 503 on crowded cores. The second kind was a known issue.
- **Cause.** A count earns time with each part that a leader answers, and two ways of counting had no parts.
  - A stride counts only whole stretches. With a filter that sends each row to another thread, it waited for some 70 rows in turn before it gave a pile up. That thread has a low priority, so the waits could pass 8 s.
    At each of them it also encoded and hashed the filter's 200 kB for every later row of the stretch.
  - A sweep goes in the order of storage, so it has no position to go on from.
- **Fix.** A stride that is late and has waited for that thread changes to a walk, which can end at any row. A late sweep stays at the leader for 10 s with what it has counted, and the reply asks for the same request again.
  Messages are unchanged. If the leader changes, that shard's part begins anew.
- **Gone.** The rule that kept [costly filters](costly-counts-swept-a-pile.md) from sweeping. Its test of 32 counts takes 0.5 s of real time, where it took 3.1.
- **Tests.** `CountsOfAPile.WithTestsOnACrowdedOtherThreadEarnTheirTime` and `CheapCountsOfAPile.*`, in simulated time. The run in CI was not reproduced on real processes, so that it had the first cause is an inference.
- **What stays.** A single step that takes over 8 s, such as one row's test, or reading one pile from a slow disk.
