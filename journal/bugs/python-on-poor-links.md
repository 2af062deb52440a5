# The Python client failed on a healthy cluster behind a forgetful firewall, or on a slow link

**Found by** an independent tester (a model), in clients.

| Showed as | Cause | Fix |
| --- | --- | --- |
| `OutcomeUnknown` after 133 s, once a NAT had dropped the idle connections | The second, long try took another dead one | A timeout closes all idle connections |
| 300 KB could not be committed at 256 kbit/s | The health check waited behind the upload for over its second | It gets as long as the upload may take, up to 5 s more |

**Tests.** `test_one_silent_connection_discredits_the_idle_ones` and `test_a_health_check_may_wait_behind_the_clients_own_upload`. Both fail without the fixes.

**Cost.** The first try on a forgotten connection still takes 12 s. After a large upload a frozen node is left after up to 7 s, not 2.
