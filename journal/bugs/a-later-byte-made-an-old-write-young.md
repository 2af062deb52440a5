# A later byte on its connection made an old write young

- **Found by** an independent tester (a model). Another showed it with a body of 300 KB, whose own tail was the late byte.
- **Effect.** A change without a key lay at a paused node for 13 s. Its client waited as the manual says, and wrote a newer value elsewhere. The node woke, and the old value replaced that.
- **Cause.** A request's age was the kernel's time since the connection's last byte. A pipelined request, TLS's `close_notify` or the rest of a body set that to zero.
- **Fix.** The loop knows when it last saw each socket empty (`Watch::last_empty`), and a stream keeps a time before which none of its unread input came. That moves with a connection between threads, and begins with the connection, for one that waited to be accepted.
  A request counts as having arrived when it would have been whole, had the node read at once. So a slow client does not age its request, and a slow node does.
  A change with a key is refused at the same age, and one that is passed to the leaders' zone takes its age along.
- **Tests.** `tests/failures/test_late_writes.py`: pipelined, not yet accepted, half received and keyed, and also idle connections and a slow client, which must not be refused.
- **Cost.** A change that comes at the very end of a pause of over 8 s gets 503 too, since nothing tells it from one that came at the start. An idle loop wakes ten times a second. A connection costs one more system call, and a change without a key one fewer.
- **Not used.** `SO_TIMESTAMP` dates the last segment that a read took, and not the first, so it has the same fault.
- **What failed.** A connection that had moved to another thread was not watched until its reply had left, so the next write took the age of a long request before it, and got 503. An independent tester (a model) found that. A stream is now watched from its start.
