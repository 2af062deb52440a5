# On a slow line the archive never got a base

**Found by** an independent tester (a model), in the part on the archive.

**How it showed.** The nodes uploaded the same parts for ever.

**Cause.** Each part had 15 seconds, however many hosts shared the line.

**Fix.** That time grows fourfold when most hosts run out of it, up to 16 minutes, and falls back towards three times the slowest part.

**Cost.** On such a line, a host that dies holds up its round for longer.

**Test.** `test_a_base_gets_through_a_slow_line`.
