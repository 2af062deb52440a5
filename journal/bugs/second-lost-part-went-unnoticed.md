# An archive's second lost part stayed listed as restorable

**Found by** an independent tester (a model) of the fixes to the archive.

**How it showed.** After one lost part and the new base that followed, another loss was never noticed, and no link was merged any more.

**Cause.** Upkeep gave up at the first damage, and began from the oldest link each time.

**Fix.** It notes the damage, lists the parts of the other links in that window, and goes on with the next window. A damaged base is passed over likewise, and expires nothing.

**Considered.** Merging the links on either side of the damage. Two archivers that disagree about it could then write links that overlap in part.

**Test.** `test_a_second_lost_part_is_noticed_too`.

**Cost.** A damaged window is read again in each round, until it expires. Upkeep still reads only what it merges or what lets a base expire: `varde backup verify` reads all.
