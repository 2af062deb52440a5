# Requests stood still behind background work

- **Found by:** an independent tester (a model).
- **How it showed:** An import was refused for 33 s behind a checkpoint that got a thirtieth of a core. After a landing of 200,000 features, a workspace of one got 503 three times, and was told that it had too much to read. Searches were late for half a minute.
- **Cause:** A job's priority was fixed when it began. Folding shared a tenth of a busy loop with every other slice. A review waited until its whole shard was folded. Searches over an unfolded landing scanned and sorted three layers.
- **Fix:** [Jobs move to the faster pool once they are awaited, folding has its own shares, and a review folds only its reach](../shares-for-awaited-work.md). Searches take one pass. A request that runs out of time behind a fold is told so.
- **Tests:** `CrowdedHost.*`, `UnfoldedLanding.*` and `Loop.GivesDutiesTheirTurnsBehindAnyNumberOfSlices`. One seed in eight starves spare jobs and folding, so that whoever waits for them breaks the promise of progress.
- **Cost:** A job in spare time wakes the loop every 4 ms. Folding and other slices together can take a sixth of a saturated loop, where they had a tenth.
- **Still open:** At 70% of the peak such a landing makes searches late for over 10 s: `OpenUnfoldedLanding.MakesNoSearchDearer`.
