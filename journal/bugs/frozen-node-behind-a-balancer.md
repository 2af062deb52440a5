# Behind a balancer, clients waited long for a frozen node

- **Found by** an independent tester (a model), on the core.
- **It showed** as `varde status` silent for 60 s, and by the code for an hour, where 0.2.0 gave up after 15 s. The tester also found that Python gave up on a count of 20 s; the fix for that made it wait 120 s for a frozen node, and then fail.
- **Cause.** [Long tries](command-waits-an-hour.md) relied on a health check to end them. That opens a new connection, which a balancer gives to a healthy node.
- **Fix.** The first try is short, and the next has the time of the widest request. Commands repeat a request after 20 s. Python repeats either after 12 s, if its patience leaves room for that.
- **Later.** A tester showed that from 96 KB the time allowed for the upload left no such room, so the only try took two minutes. A short try is now always followed by another (`test_a_large_write_gets_a_second_try_although_its_first_outlasts_the_patience`).
- **Tests.** `test_a_read_is_repeated_when_a_balancer_has_given_it_to_a_frozen_node` and `test_a_stalled_first_try_is_left_and_a_slow_second_awaited`.
- **Cost.** A request that needs longer than its first try is begun twice.
- **A second try at the frozen node** took two minutes, or an hour for a change. A command now sends its long try only on a connection that has just answered a health check, and gives each of six
  connections 5 s for that (`test_a_change_is_made_although_a_balancer_gives_two_connections_to_a_frozen_node`). A change's first try had two minutes, so one of over 20 s is now begun twice.
- **A freeze during that second try** still took an hour. A change's tries now get 20 s, 2 min, 12 min and an hour, each only after the one before has run out
  (`test_a_command_leaves_a_node_that_freezes_during_its_repeat_behind_a_balancer`). So a change of over two minutes is begun three times, and one of over twelve four times.
- **Left.** A freeze costs the rest of the try that it meets. Only the node could tell its work from a freeze, by interim replies on that connection. That was not tried.
