# A keyed refusal got 504 after 1.5 s

- **Found by** the simulator: seed 29003534, and 29005290 with `--rules`. Seeds 26007777 and 26018146 showed it at 0924bfea.
- **It showed** as 504, with no fault or only planned stops, for a transaction that was wrong from the start.
- **Cause.** A refusal is committed under its retry key before it is told. That had 1.5 s, which was meant for a request whose time is up, even if all its 8 s were left.
  So any longer wait left it in doubt. The message named a replica that awaited a snapshot, but in seed 29003534 no node was stopping, and the other two had the shard. What it waited for there was not traced.
- **Fix.** A refusal has the rest of its request's time, in transactions, reverts and openings of workspaces. A failure that the client must repeat anyway, such as 429, keeps the short look.
  A large request still gives up at once if memory is short and the record's shard is known to have no majority.
- **Tests.** `StalledRefusal.*`.
- **Cost.** If that shard has lost its majority, the 504 comes after 8.5 s instead of 1.5, about as late as for a sound commit.
