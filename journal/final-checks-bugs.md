# The testers' scripts on 0.6.0

Independent testers (models) wrote 339 scripts against earlier releases, each of which shows one bug. They are kept outside the repository, and none had been run whole during this release's redesigns.

**At 783d1f08, 319 held at the first try, and 7 more on one rerun. 13 do not hold.** None of the 13 was traced to a regression.

Eight ran at a time on a machine with a load of 100 to 140 on 32 cores. `load`, `growth` and `cold` had eight cores of their own, but shared the disk. Many scripts are races, so one pass proves little.

## Not holding

| Script | Why | Detail |
| --- | --- | --- |
| agency/1 | Open, as in 0.5.0 | QGIS's Offline Editing [sends no change back](../docs/guides/clients.md) |
| design/8 | Open, as in 0.5.0 | An image with memory outvotes confirmed commits. It is the first of the [known losses](../docs/reference/known-issues.md#losses) |
| gis/7 | Open, as in 0.5.0 | An open QGIS layer shows a colleague's fraction or text as NULL |
| roads/3, roads/4 | Open without the rule | They set no [joints](../docs/guides/joints.md), so a refused save still tears a junction, and a sync lands a detached road. Copies that set the rule hold. There roads/3's save is refused whole |
| growth/3 | Open | The busiest thread does 1.41 to 1.49 times the mean in four runs, and the limit is 1.4. The earlier 83909016 gave 1.40 and 1.54 in turn with two of them, and once held on crowded cores, with 1.25 |
| hosts/5 | Set-up, as in 0.5.0 | It waits in vain for a moment without a checker's pin. `OrphanedCheck.*` tests [that fix](bugs/dead-checker-replaced-late.md) |
| design/1, upkeep/2, upkeep/3, upkeep/8 | Need 0.3.0 running beside this version | [That has ended](one-old-release.md) |
| design/2, edits/19 | Need the programs of 0.2.0 and 0.1.0, which were not built | `tests/upgrade/test_unnamed_lanes.py` covers the first |

The last six hold with 0.5.0 as the old program, and with the formats that three of them expect raised to match. That tests today's upgrade, and not the old releases' data.
design/2 and upkeep/8 had held at 0.5.0.

## Held only on the rerun

| Script | First try | Reading |
| --- | --- | --- |
| archive/1 | Set-up | The restore ended before the script could stop it |
| clients/26 | Set-up | A trial check of rules did not answer 422, probably because it was still running |
| design/5 | Set-up | The shards were not placed as the script needs |
| edits/21 | Set-up | A check of rules took over 120 s. On crowded cores it did that in three of ten runs of 0.6.0, and in one of two with a server of 0.5.0. A page that passes its minute is begun again, which would explain it |
| gis/9 | No verdict in 240 s | The time is the script's own geometry, and it timed out with 0.5.0 too |
| growth/1 | Bug | The [largest heir](heirs.md) took a median of 27%, and then 24%. The limit is 25%, so it is not reliably met |
| growth/4 | Bug | Real clients cost 2.1 times as much as routed ones, and then just under 2.0, which is the limit. 83909016 gave 2.0 and 2.3. It is not reliably met either |

## Other runs

| Program | Scripts | Result |
| --- | --- | --- |
| 32f02f1b, with five later fixes to the merge of roads | The 46 of `roads`, `edits`, `sync` and `review` | 43 hold, and so do the two copies with joints. The others are edits/19, roads/3 and roads/4, as above |
| 83909016 | All | 321 held at the first try. clients/23, which times its own set-up, failed there twice, and also with 0.5.0 |
| 83909016, with the founder left at 0.5.0, so that a lone node is an old one | 217 | 205 hold. Ten of the others are named above. recent/2 shows a stall that 0.5.0 has. In sync/14 the old server refuses a new sync, as the changelog says |
