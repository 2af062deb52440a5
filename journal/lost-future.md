# A restored cluster leaps ahead

**Problem.** A timestamp is sixteen hex digits and does not name its cluster. A device that had followed the old cluster beyond the backup asked the
restored one for the changes since, and was told that there were none. Its copy kept a feature that the map had lost.

**Options.** Only the last was built.

1. *Refuse the times between the backup and the restore.* This misses an old cluster that still runs, or whose clock was ahead: the new clock
   passes through its later timestamps.
2. *Put the cluster's name in the timestamp.* It is exact, but changes ETags, the binary rows and every client.
3. *Mark the low bits.* Commits and feed pages take times one nanosecond from others, and clients may read at any time.
4. *Leap, and refuse the times leapt over.* An old cluster that runs on stays a day or more behind, so its times are in the gap or below the horizon.

The leap is random, from one to eight days, since two restores of one backup would otherwise keep the same time. With the default window they collide about
once in a thousand, by calculation. A time more than a minute ahead gets 410 and not 503, or a device would wait until the clock reached it.
The cost is that timestamps stop being dates, so a backup records the lead, and `/cluster` corrects each pin's time.

A session token from the gap could have counted as none, like any foreign token. It gets one 410 instead, since the read could not show what the session
has seen. Writes are let through, because one may be the repeat of a commit that the backup has.

## What a restore cannot mend

These were argued again, and nothing was built.

- **A bare timestamp of another restore.** Two restores of one backup never talk, and each must accept every time in its kept history. So they need ranges that stay apart for as long as both live, which means leaps of decades.
  A timestamp has under 240 years left, so a few restores in a chain would use them up. Longer leaps only put the collision off.
- **A keyed repeat before the restore has begun.** A cluster that was started without `--restore` has received exactly what any new one has, and that must answer 404. The refusal is not recorded, so the repeat gets its first result afterwards.
- **A backup from before 0.3.0.** It has neither the earlier restores nor the names of deleted collections, so nothing can be rebuilt. The restore is refused while a repeat could still come, and `--accept-repeats` is the operator's word that none will.
