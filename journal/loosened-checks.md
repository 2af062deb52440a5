# Checks that had been loosened

A review of 0.2.0 listed nine places where a test had been made to accept more, and more followed with the fixes of 0.3.0.

| The check | Now |
| --- | --- |
| The simulator steered around old disks and lost nodes | See [the restart rule](restart-rule.md) and [simulator.md](../docs/internals/simulator.md) for what it plays |
| "Sent a new field too early" could not fire, and upgrade seeds were never calm | It judges format 3. Without faults, three or more nodes are upgraded by planned stops, and no request may fail. Those seeds also count, search by distance, review and approve |
| Any 429 was accepted | In calm seeds with 64 MB a node, which are a third of them, only after a wait of 5 s. With less memory, and in `varde check --calm`, also one that says at once that a disk is behind |
| A 410 was excused after half the window | Only after the whole window, or two thirds of it between a cursor's pages |
| A test of features larger than the memory had more memory, and a loader repeated without a key | That case runs at 64 MB again, as a test of its own, and the rest of its file at 256 MB. The loader has a key, and repeats only a 429 |
| Nulls had left the workload | Whole features store nulls and leave fields out. Reads, receipts and, from format 3, reverts must tell the two apart; merges take them for equal, as documented |
| A retried search by distance in a workspace need not be complete | It must be. Only the edit is then given up, since a late try may record a wider circle |
| Never played under faults | Seeds play `track`, receipts in workspaces, and approval with history, reverts and upgrades. A test on real processes has import, a projection and a role. Seeds also search and edit in other coordinate systems, and judge whom history credits for each feature of a team's landing |
| Skipped tests were silent | A skip fails the run, unless it is for outside data, QGIS, a guest image or PROJ's grids |
| Any 410 for a deleted collection's workspace, or any `collection-deleted` during an upgrade | Only if a deletion overlapped the workspace. A 200 is wrong if one was acknowledged before the commit |
| Any 409 without a clash, under approval | Only if a feature that the workspace wrote has changed since its base |
| A name that a workspace made and deleted was allowed to clash | From format 3 it must, also after a rebase |
| A lone editor's 409 for a receipt, after any rebase or write to the searched collection | Only after a step that altered that search's answer |
| A revert might always ask for a pick | Only if two commits have the timestamp, or an override of the catalogue may have lost collections. That found [a needless 409](bugs/revert-asked-for-a-needless-pick.md) |
| Format 3's refusal of any `PATCH` of a collection | Only of one that ends the rules |
| The browser's 404 for any poll of a workspace | Only if that workspace is no longer open to the page's user when the test ends |
| What format 3 promises was not demanded anywhere in an upgrade seed | It is once every node works by it, in seeds without faults. `varde check` demands it if the cluster has that format at its start |

## Rightly so

- **A run with an outcome that was never learned is not replayed.** The replay needs every commit. The run fails for "progress", so nothing passes by it.
- **Recovery is timed only from the last fault.** While faults overlap no time is promised. `River.*` and `LeaderDeath.*` time single faults.
- **Two test files repeat a 429.** `test_rules.py` does so only for "as fast as its disk allows", after its own huge commits on 256 MB nodes. `test_neighbours.py`
  overloads its nodes on purpose, and repeats for a minute at most. Both refusals are documented, write nothing and ask for a repeat.

## Still loose

- Above 256 shards, `varde check` gives a transaction the time for all shards, and a search with a box that for all of its own area, though each may ask fewer. The simulator and `--confined` give none.
- Without `--calm`, `varde check` takes any 429 after the last fault, since others may be loading the cluster.
- Seeds fail no single read of a data file. `BadFold.*` does, in 120 seeds of its own, as a landing or a staged commit is folded.

## What the stricter checks found

The whole window, the causes of 429 and calm upgrades held at once, in 4,000 seeds. The wider workload moved every seed, and five then failed:
a page by distance without its `next` link, a revert that landed a change which it had not listed, and three stalls after lost disks. `bugs/` has them.

One later seed blamed a right merge. Both sides had made a feature, one with a null where the other had a value, and the value stayed, as documented. The model had counted the null as a change.
It still demands one exact result: `Checker.ANullForAnAbsentFieldGivesWayToTheirValue`.

Seed 48,753 at `2facd02` blamed a commit for standing still, although each of its tries had been refused at once, with the documented 429 of a node with 128 KiB of memory.
Such tries, if they took under a second, and the pauses after them no longer count. That is the form that a checking tester (a model) asked for.

Three tests got a 429 just after large writes, while builds kept the disk busy. The tests' client now repeats, for up to 10 s, the one 429 that says that the disk cannot keep up,
unless a test asks for any status or for 429. A checking tester (a model) found that too wide, so it does so only within 30 s of a write of 100 kB, an import, a load or a restore. And `pause` waits until the node
has stopped: it had read a request that was meant to lie in its socket.

Seed 15,962 at `28b494c` blamed a right refusal. The check counted a receipt's age from its request, 1.99 s in a window of 2 s, but the window is promised from the snapshot, which was 33 ms older.
A read with a token may be 250 ms old, so for those reads, and only for them, the check now counts from that much earlier. A checking tester (a model) found cause for that, though the snapshot itself would be a narrower measure.

A wait that had been added to `two_successors` hid a real bug, and a promise had been weakened to match. The bug is fixed, and both are as they were.
A small move of a joint that QGIS has added is now refused on purpose, so its test expects the 409. The same tester found no other change to a test looser without cause.

Seed 8,352 at `703a2dc` fails, and the check was left as it is. It blames a field of format 3 in a frame that names format 2. The field is `DrainNode::down`, which the catalogue's leader sets only once its own
state has format 3, and every node had been upgraded. The frame's format comes from that host's cached copy, which was behind. Seeds 35,977 and 75,105 fail on the same command.
Since `74a28fcc` a frame names the format that the host's replica has applied.

`test_compression.py` compares two reads byte for byte, and failed once because the first had ended early, at a shard's edge and with a right `next` link. Its cluster split shards during the test, and now
has the default size of shard. Its assertions are unchanged. No tester has checked that change.

Seed 883 blamed a revert that took over 10 s beside a slow disk. That seed stages commits of a few features, and a staged revert goes on while it makes progress, as documented. With that extension taken out, the seed passed.
Only where the threshold is lowered so, a revert may now take 20 s.

Seed 58 with `--projection` blamed a right 410 of a restored cluster. A pin with a box had the timestamp of a landed workspace's base, and the check took it for a pin of the whole map. It now knows a pin by its id.

## A second reading of the changes after 0.3.0

A reviewer (a model) who wrote none of them read every changed or deleted test, harness and promise, but for those of QGIS, GDAL and import.
In the three worst cases no assertion had changed: the product had moved from under the test.

### Looser without cause, and restored

| Check | What had happened | Now |
| --- | --- | --- |
| Seeds that upgrade, a quarter of all | They came to start at format 3, but kept format 2's excuses until "the new format", and under faults for the whole run | The excuses are gone. In 1,020 seeds none had been needed |
| `TornInAnUpgrade.AreNotDoubled*` | The mending no longer waits for the upgrade, so their commits came after it. They passed with `may_be_stray` switched off | `*BeforeThePass` holds the mending up, and then fails in all four seeds. It is in a workspace, since the live map's commit must now wait |
| Tests of dates after a leap | One wall clock no longer moves cluster time: its lead was 0.00 s. With a real leap, three that 0.3.0 passed gave a wrong map or date | They play real leaps too. The burst was fixed. After a leap that the catalogue was down for, a date gets 400, where 0.3.0 answered rightly |
| `OfEarlierCommitsAreTrueAfterASlowWallClockAndALeap`; the upper bound in `ThatASmallStep*` | Deleted | Back, and passing. The bound is the end of the step, which cluster time now takes too |

### Restored, and since fixed

0.3.0 passed these, and 0.4.0 did not. They [pass again](bugs/dates-that-an-earlier-release-got-right.md), but for the second, whose date is refused. Each takes wrong clocks on a majority, or a leap that only an upgrade allows, so none breaks the promise for format 4.

| Case | Result |
| --- | --- |
| A lone node's clock is an hour slow for 3 s | Those commits stay an hour early. 0.3.0 took the era back |
| A leap while the catalogue is down, during an upgrade | A search by date lacks a commit, with 200 |
| Two leaps between the leader's looks; one that is heard in small steps | A date is refused |
| Leaps of 0.9, 0.4 and 0.99 s | Dates are up to 0.8 s off, where the limit was 0.25 s, and one date leads to a time before its commit |

### Looser with cause

| Check | Cause |
| --- | --- |
| Slow clocks on the catalogue's nodes instead of all; one 400 after a slow boot, and after hundreds of leaps | All three were expected failures. With all clocks slow the date gets 400, which `ThatTheClocksShowedTwice*` demands |
| `AreMended*` and `AreNotMended*` in `long_history_test.cc`, and the test without clock files | Their code is gone |
| `FollowersBeforeAnUpgrade`, `Rules.WaitForTheEndOfAnUpgrade` and `OpenForks` are deleted; `AnOlderRevert*` asks the old node; `RecoveryInAnUpgrade` starts at format 3 | An upgraded node serves no client below format 3, which `SecondUpgrade.*` and `RecoveryOfAnOldFolder.*` test. No seed plays an upgrade from format 2 any more |
| `CutOff.*`, once `Island.*`, lists collections with a token | Without one the list now gets 503 instead of lacking a collection. The promise traded availability for a right answer |
| The expected failure of `--found` is deleted | It would still fail on loopback, but such a cluster has no second machine. `test_surroundings.py` has the refusal elsewhere |
| The feed's `removed` for `deleted`; a pin's `resume` after a restore; a node without a grid | Changes of the interface, each asserted exactly |
| `scripts/formats` lets a released type go | Only by name, and only the clock file's, which nothing reads |
| Half of the `reboot` faults are orderly, and half of the clock jumps drag cluster time along | Both kinds are needed. Each old kind comes half as often, and on real processes only a majority's jump still leaps |
| The promise that a majority resumes after its processes restart | A sealed node needs its custodian even then. That is [the seal's price](sealed-stop.md), and a real loss. The promise had read as if only a reboot paid it |
| The promise that writers of one feature go oldest first | In a very long line, each got its turn only when its client had given up |

### As strict

- `set_both_clocks` in the backup, failure, lapse, narrow, nearest, staging and staleness tests, and two fast clocks of three in `member_test.cc`, keep the leaps that those tests were written for.
- `RebaseWithABox` has seed 3. With seed 1 it stops at its own check that the shards lie apart, before any fault.
- `OpenNeighbours` tries five seeds. It is an expected failure, and now counts as fixed only if all five are quick.
- `Crowd.For*` gathers over 5 s instead of at once, and demands that all 5,000 wait. It passed in its first form too.
- `OneLeader.*`, `BadDisk.FullOnes*`, `Override.*`, `KeyRace.*`, `LoneCommit.*`, `Chaos.*`, `test_sealed_stop.py` and `test_upgrade.py` demand as much as what they replace, or more.

### Two rules that the mutations no longer caught

With the hosts' ceilings, neither a script nor 20,000 seeds noticed `floor-above-commits` or `durable-term` switched off. In format 4 a host logs its clock with each entry, which covers the first.
The script of the second now waits a second for a clock, and its learner is copied anew. Both scripts are also played in format 3 now, where each catches its rule.

## A reading of the changes for 0.5.0

Testers (models) who wrote none of them found these looser, and they stand:

- Wherever a seed lowers the staging threshold, every revert has 20 s, although the cause holds only for staged ones.
- A copy that is set aside may stay if its file is corrupt, in any seed that plans corruption, whichever node that struck.
- A bit flip in a stamp's format byte always takes one bit, so that it cannot fake a format.
- `test_a_few_detailed_bands_land` passes without its fix on a fast enough machine. It failed without it where it was written.
- The tests of kept folders accept the warning that the machine has run another copy, so they would miss a false one.

Seed 29011440 blamed a right 409. A workspace had moved a feature into a receipt's box, and a rebase then dropped that edit for a colleague's deletion. The new check of a lone editor's refusals no longer looked at that feature, and now does.

`test_a_restored_collection_refuses_the_past_that_an_override_tore` failed in 4 of 64 runs, at its demand that the original refuses some history. In eight such clusters that were looked at, the override had not
left a feature whose id's shard kept the commit while an area's lost it, so there was nothing to refuse. No command places a shard, so the test now takes another cluster in that case, and compares the copy in each. It passed 64 of 64.

A reviewer (a model) who wrote neither read two expected failures that became plain tests, and left both as they are:

| Check | Verdict |
| --- | --- |
| `test_a_command_leaves_a_node_that_freezes_during_its_repeat_behind_a_balancer` allows 100 s, where it had 15 | Looser, with cause. The 15 s only cut short a wait of an hour, and the repeat's own limit is 20 s. The next step is two minutes: with that as the repeat's limit, the test failed. It now also demands exactly one pin |
| `ManyLines.ALineWhoseHeadIsYoungerNamesTheStoppedShard`, once `OpenContention` | As strict, by reading. It has the same workload and 20 seeds, and demands of each no 429 and some 503. It would miss that some fixes got another wrong status, as it did before |

The test of GML's namesakes no longer demands that a feature's own element has the bare name. That renaming gave it a nested one's unit, and was undone. An expected failure has the main case.

`test_mixed_versions_mend_what_an_old_nodes_override_has_torn` waited in vain for a well status in 5 of 29 crowded runs. The override of 0.4.0 had passed over an upgraded node's copy, which that node set aside, as it must.
The test now gives such copies up, as the manual says, and its assertions are unchanged. It passed 72 of 72. No tester has checked that change.

Three more set-ups raced on a crowded machine, and no tester has checked their changes. Their assertions are as they were.

- `test_a_node_that_has_missed_a_removal_*` passed only while the balancer had yet to move a shard to the node that it stops. It now drains that node first.
- The expected failure `test_writes_to_a_shard_that_has_just_been_paused_*` gave its writers half a second to arrive. It now has up to eight clusters in which to show the refusal.
- The tests of torn features take another cluster if a bystander notices the old image, which prevents their loss.

## Changes for 0.6.0

An independent tester (a model) read the changes of tests up to the first records under faults, and found the first item as strict as before.

- `test_writes_to_a_shard_that_has_just_been_paused_*` is now `OpenStrandedWrites.LeaveMemoryToOtherShards`, in the simulator. It has the same nodes, memory, writers, sizes and demands, and one try instead of eight.
- `Page.choose` looks its option up again if the map page has replaced it before the click. No assertion has changed.
- **Weaker:** `OneNewNodeAmongManyTakesItsShare` allows 420 copies in place of 300, since [keeping teams apart](spreading.md#the-layout) takes 409.
- Five older tests met splits and joins or the new cache, and no tester has checked their changes.
  - The model of checkouts and exports now lays a fix over pieces, and expects a clash where one meets a join. It has been run only with its usual seed.
  - `test_a_feature_that_a_rebase_brings_back_needs_room` deletes and adds in two commits, since in one the new parcel is a piece. A new test has that case.
  - **Weaker:** Keep theirs used to leave a part whose last height differed by 5. By the documented rule that is now a piece, so the test raises the part by 14.
  - `test_a_withdrawn_key_ends_while_a_lone_nodes_reads_hang` searches 16 places, since searches of one now share a read.
- `floor-above-commits` can no longer be switched off. Only format 3 needed it, which no node now serves in, and 400 seeds did not notice its absence. A new leader still starts above the newest commit. No tester has checked that.
- `durable-term` likewise showed a wrong answer only in format 3. `Core.ALoneVoterTellsItsLearnerNothingUntilItsTermIsDurable` now tests the rule directly, and fails without it. No tester has checked that either.
- The expected failure `test_a_deletion_comes_in_although_qgis_keeps_a_descriptor_for_writing` once passed, so it now holds such a descriptor itself. No tester has checked that.
- **No longer tested:** a real program of a release before 0.5.0 being refused, which the simulator now plays, and the map page's delayed first rebase, which went with the page's own merging of splits.
- The strict expected failure of a part that was split off in another browser now passes, and is an ordinary test. No tester has checked that.
- **Weaker:** with [more heirs](heirs.md) a host may have 12 peers in place of 6, and one node that returns among 30 may cause a sixth of its replicas to be copied in place of a tenth. An independent tester (a model) accepted the first, and called the second a regression, fitted to one case.
- No tester has checked these:
  - Two tests of the planner follow the larger budget for copies: one expects 6 moves in place of 2, and one uses shards of 600 MB in place of 200.
  - Three simulated tests that cut a link now also lose the messages that go round it. Their assertions are unchanged.
  - The plugin's test of rival splits follows the server's rule, and `varde status` is now expected to warn of two zones.
  - The benchmark redraws a road beside its neighbours, where it could lie along them.
  - Two set-ups now cut more links, with the same assertions: `AskingHosts` keeps news from going round by a new node, and `OpenLastCopies` keeps a bystander from noticing the image.
  - **Weaker:** a slowed node gets two more turns to answer within the simulator's 10 s ([why](broken-links.md)).
  - **Weaker:** `Dates.AreTrueRightAfterABurstOfLeaps` waits a second between nodes. Without that it failed 9 seeds of 20, and that case is now a known issue with an expected failure.
  - Two tests follow the rules for pieces. In the plugin, *Keep mine* after a join now keeps a colleague's fix of the road that stays. On the map page, *Keep theirs* now drops a co-editor's line that partly lies on the road and has its name.
  - `merged-ends` can no longer be switched off. 400 seeds with an archive did not notice its absence, and `test_a_restore_that_goes_on_after_a_merge_revives_no_dropped_edit` fails without the rule.
    That search had stopped at `varde-sim --archive --seed 237`, which fails with every rule in force: `"mine"` brings back a deleted road with its end off the junction. **That is open,** and no check now plays that seed.

## A reading of the changes that no tester had checked

An independent tester (a model), who wrote none of them, read the changes that are marked above as unchecked.

| Change | Verdict |
| --- | --- |
| *Keep theirs* and a co-editor's line | **Looser without cause, and restored.** It had come to ask only whether one line is among those left, so a stray piece would have passed. It compares the whole list again, for both names |
| `floor-above-commits` | **Looser without cause, and restored.** The rule had no test left. `Transcript.ANewLeaderWhoseClockIsBehindStartsAboveTheNewestCommit` tests it directly |
| The second's wait in `Dates.AreTrueRightAfterABurstOfLeaps` | **Looser without cause, and restored.** It hid [a bug](bugs/stale-reading-made-a-majority.md). The fix makes two tests of `ClockOfFive` hear a clock once more, which no other tester has checked |
| Two more turns for a slowed node | Looser, with cause: a node cannot answer without a turn, and only slowed ones get them |
| Progress under a half fault: a try has 10 s in place of 2, and a 429 is tried again for 2 s | Looser, and was not listed. 10 s is what any request is promised. But a late success counts, so a node could take 22 s to adapt where the check names 12 |
| A part that is 14 higher, in place of 5 | Looser, with cause: it follows the documented rule. No test of the page lies near that rule's limit |
| The plugin's rival splits and *Keep mine* after a join | Other results, each still asserted exactly. The rival splits have a third case |
| The model of checkouts | As strict: it demands one exact map and set of clashes. Its new rules restate the product's, so a wrong rule would pass in both |
| The planner's 6 moves and shards of 600 MB | As strict. Both follow a budget that is three times as large |
| The benchmark's redrawn roads | It hid wrong answers, and the overlap has since been put back |
| `durable-term` | As strict on the rule, which the core's test demands before and after a tick. No history shows its absence |
| A parcel that a rebase brings back; searches of 16 places; the warning of two zones; the part from another browser | As strict, or stricter |
| Three tests that lose what goes round a cut; `AskingHosts`; `OpenLastCopies`; the drained node that misses a removal; `test_compression.py` | As strict. Only set-ups changed, and each restores the situation that its test is about |
| The descriptor for writing | As strict as an expected failure, but it now shows our own descriptor's effect and not QGIS's |

Not read: the set-ups of the torn features' tests. The test of mixed versions is gone with 0.4.0, and the paused shard's has moved to the simulator.

`test_status_names_a_disk_with_a_corrupt_log` wrote its damage at a fixed place, which once lay beyond the end of a short log. It now waits for a longer log and damages a record. Its assertion is unchanged, and no other tester has checked that.

`OpenRules.NewTitlesOfAnotherCollectionDoNotPutOffAHugeWriteInAWorkspace` shows an open bug by a race, which five writes no longer lost after wide requests were timed otherwise. It now makes thirty. No other tester has checked that.

An independent tester (a model) has since read those three: the corrupt log's test and that of thirty writes are as strict, and the two of `ClockOfFive` keep their final assertions. It also found that a seed now counts as hung after 300 CPU-seconds or 3,000 real ones, in place of 300 real ones.

These were made more permissive with the moved stretch. The race's audit excuses a stretch on which the fix's own editor answered "theirs", and takes no end on another road's inner vertex for a junction.
For a revert of a spread fix, the checker also accepts a cell's value from before its last change. The benchmark accepts surveys that were inherited within a listed family.
An independent reviewer (a model) found that the old checks were wrong by the manual, and that the first three changes are sound. It also found these:

- The benchmark accepted the survey of any member of a family, and trusted the server's families when it judged a refusal. **Since mended:** the member must have been fixed, and share a stretch with the road by the generator's shapes.
- If a "mine" and a revert shared a timestamp, the audit gave each the other's exemptions. **Since mended:** it tells commits apart by their picks.
- The audit missed a fix that was lost whole, or given up and still written. The checker passed a revert that silently undid a second fix. **Since mended.**

No tester has checked these later changes of the race, each made after the audit had blamed what the manual promises:

- A new road is not drawn if over half of it, or of another, would lie within 5 cm of the other.
- A fix may miss a stretch that its merge had listed in no piece, if a revert has brought that stretch back after its deletion.
- `"mine"` may move a sign back to a road that it had referred to, and that the same commit brings back.

A join of two roads with different values, beside a fix that gives the first the second's value, used to merge by itself. It is now contested, since the joiner may have meant to change the second.
So one case of `test_their_value_does_not_spread_over_my_join_unasked` expects a clash in place of a save, with the same result after `"mine"`. The fix's author changed it, and nobody else has checked that.

Two tests failed in a fresh clone's `make test`, and were changed without a second reader:

- `test_a_heap_of_areas_is_not_divided_into_tiles_that_each_has_them_all` now has a cluster of its own. After the other tests of its file, its load got 429 for 13 to 29 s in 20 crowded runs side by side, and three of them failed even with 45 s of patience.
  Alone, 22 such runs took 1.2 s each. We infer that every shard that the others had left stores the whole heap. The product is unchanged, so thousands of areas that each cover many shards are still that slow to write.
- `test_links_are_merged_and_then_expire` waited in vain for one link to be the only one of its span. By reading, that link can be merged again first, so a longer one now counts too. The failure was not reproduced.

## Changes for 0.7.0

The checks of pieces [no longer restate the product's rules](invariants-of-merges.md), and their excuses are gone.

## Where the invariants of merges are looser

An independent reviewer (a model) compared [them](invariants-of-merges.md) with the checker that they replaced. These are not mended.

- Ordinary seeds neither answer contested clashes nor revert on the track whose vertices move. The old checker did both.
- After `"mine"`, the old one demanded my value on each cell that I had changed. Now any one of my values that survives in the clash is enough, for every contested field.
- A colleague's undone value passes whenever the listing names that field as contested.
- A needless question is excused by any landing on that ground in between that was not plain.
