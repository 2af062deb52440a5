# Writes to a shard without a majority kept the node's memory from healthy shards

**Found** by an independent tester (a model) of recent fixes. It came with [the account of memory](../one-account-of-memory.md), and no release has it.

**Seen.** With `--memory 1GB`, 100 clients sent 0.1 to 0.5 MB each to a dead shard. Up to three quarters of the fixes of a large feature elsewhere waited for seconds, or got 429.

**Cause.** Each write kept its reservation, and one kept the overdraft, for the 8 s in which it waited for a leader.

**Fix.** A large write to a shard whose majority the router suspects waits for the leader before it fetches, stages or asks for votes. That wait ends with the shard's error once the overdraft is taken. The router now also suspects replicas that have ignored its inquiries for 3 s, if the rest are no majority.

**Test.** `tests/api/test_memory_in_an_outage.py`. In the tester's case, none of 68 fixes failed or took over 2 s.

**Cost.** While memory is short, such a write does not wait out a brief outage. After followers have restarted, a large write may take a round trip more, until they are next asked who leads.

**Not chosen.** Ending writes whenever a shard has no leader would fail a lone large one at every split and failover, since it has the overdraft itself.

**Later.** Another independent tester (a model) found that writes to healthy shards did the same while their unique keys were checked, which asks every shard. So did the check of neighbours. Both reads now run under the same watch as that wait, also for a landing
(`test_checks_of_rules_that_need_a_dead_shard_keep_no_memory`). One watch around the whole request was not built: no call to a shard knows its request, and ending all calls to such a shard would also end the small ones, which hold no memory.

**Left.** Writes that were sent before the loss was known keep their memory until their deadline (`testing/sim/tests/stranded_writes_test.cc`). Nodes that answer, but whose disks have failed, are not suspected. Reads before a sync's commit wait as before.
