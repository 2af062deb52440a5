# Asking hosts instead of shards

## The problem

Describing a collection, its schema and a page without a box each asked every shard: 0.2 to 1.8 s at 28,000 shards.
[The shard's README](../src/shard/README.md) has the design.

## Choices

| Question | Chosen | Not built |
| --- | --- | --- |
| What a host returns | The shards that matter, which are then asked as before. So a canvass cannot fail, and callers have one path | Running each kind of request at the host |
| Proof that all keys are covered | A sum of hashes in which neighbouring ranges cancel, and lists if it is wrong | Always lists: about 400 KB a request |
| The lock | One list of region locks for the host | A floor, which would abort commits to other collections |
| Ceilings and confirmation | Once for each team of groups with the same voters and pledges | A loop over the groups |

## Measured

`wide_requests.py`: a million features on 15 nodes that shared three cores of a busy machine. Milliseconds. Before is the median of 3 requests, and each run of 200.
The two sides also differ by other work of that day.

| Request | Before: 329 shards | 28,584 | First run: 345 | 28,569 (longest) | Second run: 350 | 28,480 (longest) |
| --- | --: | --: | --: | --: | --: | --: |
| List the collections | 17 | 1,003 | 1.8 | 2.0 (154) | 1.2 | 16.9 (1,909) |
| Schema | 11 | 1,215 | 2.9 | 2.7 (7,158) | 2.2 | 14.5 (5,052) |
| First page | 7.9 | 604 | 3.0 | 2.6 (168) | 2.6 | 3.3 (226) |
| ... of an empty collection | 24 | 1,648 | 1.8 | 2.0 (59) | 2.6 | 3.8 (189) |
| Count a tiny one | 62 | 1,848 | 1.7 | 2.5 (149) | 2.7 | 3.4 (109) |
| Open a workspace | 12 | 1,387 | 2.3 | 5.3 (136) | 2.8 | 6.8 (246) |
| The feed | 11 | 1,661 | 5.6 | 9.3 (544) | 8.5 | 9.9 (380) |

In the first run, processor time at 28,569 shards was within twice that at 345 except for queryables (2.1 times), a new title (2.2) and the schema (12, with its first request).
The second run shared its cores with a compiler, and its nodes used more while "at rest" than later, so its processor times are void.

With 2,229 shards on 9 nodes, 2,000 operations a second and `--office 3`, the office's slowest request took 82 ms. Search p99 was 11.7 ms with it, 6.4 without, and 16.3 with `--own-connections`,
which also cost the servers 24% more. Each is one run of 12 s.

## Commits and their authors

`GET /commits/{timestamp}`, a revert, and the feed's authors on a cluster with accounts asked every shard. Now each host keeps its shards in order of their newest change, and names those from the commit on.
An old commit on a busy map still visits every shard that has changed since. An index by time would end that, at a cost to every write.

Nine nodes on four cores of a busy machine, with 16,437 shards, of which about ten were moving. Before is one run of 8 requests, and after is two of 200. Median ms, and ms of processor time:

| The newest commit | Before | After |
| --- | --- | --- |
| Who made it | 376; 490 | 1.6; 2.9 and 2.0; 3.1 |
| Open its revert | 235; 276 | 5.9; 6.9 and 14; 13 |

In those two runs the longest of 200 passed 100 ms for the first page (137, 153), the feed (226, 182) and once for a revert (409). It was under 71 ms for the other 15 requests.
The first schema took 0.7 to 1.4 s and 2.8 to 4 s of processor time, with and without the cheaper [heartbeats](upkeep-by-the-host.md#where-the-processor-time-goes). Reading the 500,000 features of files that are too small to store witnesses is the largest part.
Storing them there too was not tried, since every small flush would pay for it. The 28,500 shards were not run again.

## What is not solved

- **The first schema is slower than before:** 5 to 7 s against 1.9. These shards have 40 features, too few for stored witnesses, and each is surveyed once. On a cluster that was still moving shards it took 18 s:
  slow hosts were taken for silent, and their followers were surveyed too. Plain requests no longer do that, and the coordinator now waits for hosts that are still surveying.
  One later run at 28,402 shards, on four cores, took 1.3 s and 4.8 s of processor time.
- The hold of a workspace that has read without a box still visits every shard.
- The longest of 200 requests is mostly over 100 ms. We put that down to 5,700 replicas on a fifth of a core, and did not check.
- A count of a large collection, a filter that matches nothing, and the feed of a busy map still visit each shard that has rows or changes.

## A schema's reads on other threads lost

A schema waits for every host, and a host reads its newest files on the two threads that also flush and copy. We suspect that queue for the office's 430 ms on 120 machines.
`d42b9b70` read small files on the threads for requests. These are seconds for the first schema after a restart, with about 28,400 shards on 15 nodes, on six cores of a busy machine with data in memory, by turns:

| Threads | Runs | Median | Range |
| --- | --: | --: | --- |
| **Background,** as before | 9 | 1.18 | 0.87 to 1.88 |
| For reads | 6 | 1.43 | 1.24 to 1.90 |
| For costly work | 4 | 1.68 | 1.34 to 2.33 |

The gain for later schemas was never measured, so the change was taken out. Using those threads only for shards that have been surveyed before might have both.
