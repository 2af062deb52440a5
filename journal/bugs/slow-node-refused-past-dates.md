# A node with a slow clock refused past dates as "in the future"

- **Found by** an independent tester (a model), in the record of requests.
- **Showed as** 400 for `snapshot=DATE` at one node, and 200 at the others.
- **Cause.** The date was compared with that node's wall clock.
- **Fix.** It is in the future only if it is so by the cluster's own dates too. It costs nothing.
- **Test.** `test_a_node_with_a_slow_clock_does_not_take_the_past_for_the_future`, which fails without the fix.
