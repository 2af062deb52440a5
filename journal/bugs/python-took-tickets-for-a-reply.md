# Over TLS the Python client cut off every try on a new connection after 12 s

- **Found by** an independent tester (a model), in clients.
- **Showed as** `OutcomeUnknown` for a commit of 400 KB over a slow link, with no fault, and 12 s lost at a frozen node in place of 2. Without TLS both were right.
- **Cause.** The client waited for its socket to become readable. TLS 1.3 sends session tickets at once, so the wait ended, and the read that followed had only the timeout for a stall.
- **Fix.** It waits for the first byte of the reply itself. That also holds behind a proxy, which turning off the node's tickets would not.
- **Test.** `test_a_slow_reply_is_awaited_on_a_new_tls_connection`, which fails without the fix.
- **Cost.** Two system calls for each request; not timed.
