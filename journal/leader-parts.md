# The parts of a leader

## The problem

`shard::Leader` served 19 kinds of request across seven files. Its mode was five flags, which every file read, and its requests waited on three kinds of signal. It could be tested
only inside a whole cluster, and reads at followers were about to be added to it.

## The choice

A tenure with one phase and checked transitions, a concurrency manager without I/O, and a reshaper. All requests wait in one queue, for a named event, so a reader wakes only at the outcome that it needs.

A handover and a split could overlap before. With one phase they cannot: a handover ends a drain, and waits for a change that is already in the log.

The tests are transcripts against a whole leader whose log moves only when the script says so. Scripts against the manager alone were not built, since the loops that ask it again are where waits go wrong.

## What went wrong

The order of waking was part of the design, and nobody had written it down. With readers woken before votes, a client on the leader's own host got ahead of votes that had waited longer. Of 100 writers of
one house, the luckiest made 102 commits and the unluckiest 25. `Contention.EveryWriterOfAHouseGetsItsTurn` caught it. With votes first they make 26 to 28, as before.
