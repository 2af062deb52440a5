# The horizon trails the slowest clock

**Problem.** Two seeds in over 200,000 had a snapshot expire early. The horizon trailed the clock of the catalogue's leader, and a host that had missed a leap
chose snapshots far below that. The three `SlowClock` scripts each failed before the change. It matters more since a [restore](lost-future.md) puts cluster time
days ahead of the wall clock, so that every restart sets a host back.

**Options.**

1. *Each host delays the horizon by its own clock.* Not built: hosts would disagree on what is kept, and a replica beyond the partition would clean up anyway.
2. *Stop the horizon while a host is silent.* Not built: one dead node would stop all clean-up.
3. *Let a silent host's last reading run on at the real rate.* Chosen. A dead node holds back only leaps, and for ten minutes at most.

That does not cover a restart, which loses the clock. So a host also saves the catalogue's ticks, five times a window and at least once a minute, and starts from the newest.
Its first searches start over if the replies show that it was behind.

A host that restarts out of the catalogue's reach also loses the time that it was down, as far as its wall clock is behind cluster time. So a silent host's reading
runs on no further than the wall clock of the catalogue's leader. While a node is dead, clean-up then lags by cluster time's lead, and by ten minutes at most.
`SlowClock.OfNodesThatRestartedOutOfTheCataloguesReach` shows it. What remains is a shard's majority whose own wall clocks are behind that leader's.

Since [a host saves its clock](bugs/dates-wrong-after-restarts.md), a restart loses that time only if the file is lost or the wall clock is put back.
