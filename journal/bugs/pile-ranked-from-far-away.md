# A search by distance from far away held the loop over a pile of features

**Found by** the simulator: `Neighbours.APileAndARowAreCountedAndRanked`, after the fix for searches from far away.

**Cause.** That fix ranks a small box by a geodesic, which takes twenty times as long, and a walk cannot stop among features on one key.

**Fix.** The last box's rank is remembered, so a pile is ranked once. It costs one comparison a box.

**Test.** The one above, which aborted on the length of a turn.
