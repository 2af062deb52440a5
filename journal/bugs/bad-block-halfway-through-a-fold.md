# One bad block showed half of a landed workspace

**Found** by an independent tester (a model), who checked a record under disk faults.

**Seen.** Searches got 200 with a map that never existed, and feeds passed a commit without its changes. Worse, a fix in that turn read the version from before the landing, and its vote passed. That undid the landing on every replica, or, where the entry named the version that it replaced, stopped every node that applied it, at each start.

**Cause.** A fold takes a row out of the landed overlay, and then ends the live row, which reads the index of ids. When that threw, the row was in neither place. The replica stopped only in its next turn, so the reads that the landing had just woken were answered from that state.

**Fix.** The state keeps the damage that stopped a fold. Every later fold, and every search that reads through an overlay, throws it again. A command that fails halfway needs no such mark, since the replica stops leading and serving in the same call.

**Test.** `Folding.ARowThatABadBlockStoppedHalfwayIsNeverRead`. The tester's three scripts hold.

**Cost.** One test of a flag in each search.

**Tried.** A simulator script passed without the fix, since its rows never left the cache, and was dropped. The tester's script failed once with the fix. It did not check that its followers had started before the commit, and with that check it has not failed.
