# Dates were seconds wrong after restarts of all nodes

- **Found by** an independent tester (a model), in the part record.
- **How it showed.** With three nodes that were all killed every few seconds, searches by date lacked commits of up to 4.9 s before, and histories were up to 7 s late. Once a search was 1.06 s off.
- **Causes.**
  1. A restart set cluster time back to the wall clock, or to the last saved tick, until each shard's ceiling brought it forward again. The catalogue began an era in between, among the times of
     earlier commits, and dropped the eras above it. So this was not the known issue about witnesses, and needs no outage of the catalogue.
  2. A host kept the leaps that it had seen only in memory. That was the known issue.
  3. An era stood until its lead was a whole second wrong, and could be logged a second after its leap. A read by date in that second took the old one.
  4. A commit that goes into the past can get a time inside a leap, and its history gave it the date of the era before.
- **Fix.** Each host saves its clock's lead and its last leaps when they change (`src/catalog/clock_file.h`), and starts as if it had kept time. So the lead never falls, and witnesses outlast restarts.
  An era ends at 250 ms. The catalogue's leader logs an era that it owes before it answers a refresh. A time just below an era is dated no later than that era's leap.
- **Rejected.** Starting at the last era's lead: a node with a fast wall clock would add its error at every restart, and the lead would lack the leaps that the catalogue has missed.
- **Tests.** `Dates.StayTrueThroughRestartsOfAllNodes`, `AreTrueAfterALeapWhoseWitnessesHaveRestarted` and `AreTrueRightAfterABurstOfLeaps` in the simulator, and two in `src/catalog/tests/long_history_test.cc`.
  The tester's recorder, for 70 s with over 20 restarts of three nodes: 75 breaches before, and none after, with 0.28 s as the worst. With five nodes: 4 before, and none after.
- **Cost.** Two syncs in the log's queue on each host at a leap, and one look at the clocks a second. A stop no longer uses up cluster time's lead. A wall clock that is put forward while its node is stopped, unless that undoes a step back,
  makes cluster time leap by as much, up to 31 days. A node whose wall clock is over 0.5 s from the catalogue leader's, and no longer 1 s, needs the catalogue for reads by date.
- **Left.** The old fault can show once where no host has the file, as after an upgrade that stops all nodes together. After a stop of over 30 days, commits that come before the catalogue is back are dated early by the old lead.
