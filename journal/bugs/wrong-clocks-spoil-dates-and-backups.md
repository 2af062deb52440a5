# A wrong clock, or many leaps, spoilt dates and backups

**Found by** independent testers (models), in the parts record and operator.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The catalogue's leader had a slow clock for 4 s, and a leap followed. Every date from that clock's reading on gave the map of the incident's end, for good | A date after an era's end was taken for one in a stop | If the lead's fall undoes most of an earlier rise, and an era before that rise holds the date, that era counts. Without the first condition, the era before a restore would claim days that it never saw |
| After a burst of elections, dates were up to 40 s wrong for a while | The leader logged one era a second, and remembered 32 leaps | It logs them without a pause, and remembers 128 |
| A restore ended at a node whose clock said 1970. Cluster time leapt to 2084, and every backup was refused as malformed | The restore's era took its lead from that clock, and every host keeps that far ahead of its own. Backups refuse a lead of over a century | That lead is at most the backup's plus the longest leap. A backup leaves out any era that its own check would refuse |
| A restore that 0.1.0 had begun got an era from time 0, with the same result | Format 1 did not leap | It gets none |

Two more came up in [the fix for restarts](dates-wrong-after-restarts.md), while the first was tested. A slow clock that was put right during a stop made cluster time leap by its error, so the lead never fell:
the saved note now has the net steps of the wall clock, and is renewed every ten minutes. And the last 2 s before a slow clock's era were taken for the inside of a leap: such an era now begins 2 s later.

**Tests.** `Dates.OfEarlierCommits*`, `Dates.ThatASmallStep*`, `Dates.AreTrueRightAfterABurstOfLeaps`, `Backup.ARestoreThroughANodeWithASlowClockLeapsByDaysOnly` and `Backup.IsSoundAfterClocksWereOverACenturyApart`.
The restore from 0.1.0 has only the tester's script.

**Cost.** Two syncs on each host every ten minutes.

**Left.** Commits keep the dates that the wrong clock gave them, and those few dates lead to them. An era does not record whether a leap or a clock began it, so a slow clock looks like a leap until it is put right.
If that happens while its node is stopped and the node never saw the step, as with an error of under ten minutes at a boot, the dates within that error stay wrong. So do those of over 128 leaps in one outage of the catalogue.

## A second round

An independent tester (a model) tried these fixes. The first two finds were regressions.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An empty standby's crash misdated the history that was later restored into it | Its hosts reported their old leaps as missed | Leaps from before a restore are not reported | `RestoredDates.OweNothingToALeapOfTheStandby` |
| After a boot with a fast clock, dates in a later stop gave an old map | NTP's step back was taken for a slow clock, and undone at the next start | A step back counts only beyond the time that seemed to pass before a boot. A fast clock at a node's very first start is still mistaken | `Dates.InAStopAreTrueAfterABootWithAFastClock` |
| A slow node in a restore spoilt dates before the backup | The cap had only bounded its error | The lead is the one that the catalogue's leader logged for the leap | `RestoredDates.OweNothingToTheClockOfTheNodeThatWasAsked` |
| A boot with a clock that is seconds slow misdates the last commits before the stop | The note may be ten minutes old, so the step goes unseen, and catching up looks like a leap | None, and none was tried, for lack of time. A note at a clean stop would cover that case, but not a crash | `OpenDates.OfEarlierCommitsAreTrueAfterABootWithAClockThatIsSecondsSlow` |

**Open, with right clocks.** A node that wakes from a pause follows a leap in steps too short to be listed. When a majority paused again and again, 181 of 568 commits were up to 2.7 s wrong, mostly because
such a leap was taken for a slow clock and its era put off by 2 s. Only a rise of over a minute is put off now, and three runs had 0, 1 and 45 wrong, by up to 4 s. The tester had 0, 0, 1 and 17 before all these fixes.
The price is that a clock which steps back by under a minute misdates the 2 s before.
`OpenDates.StayTrueIfALeapInSmallStepsIsLoggedLate` shows what is left.

**What failed.** Joining a clock's short steps within 100 ms into one leap was built and dropped. In six runs each of the tester's script, side by side, it misdated 6 commits of 3,846, against 7 of 3,935 without it
and 117 of 4,030 at `8662152`. The likely reason is that a woken node's steps lie above the true leap, so even their sum begins the era too late.
