# A benchmark that can check 200 million features, and a fair rival

## The oracle

**Problem.** Sampled answers must be compared with the truth at their snapshot while many machines write. A copy of
the map would be a second database, and reading a reference snapshot from Varde would trust the thing under test.

**Choice.** A feature's content is a function of (seed, number, two stamps), and it never leaves the neighbourhood of the
block that its number names. A write only changes a stamp, so the history is a short list and any box can be recomputed
alone. Checking happens after the run, when every commit is known. I built no other design.

It also gives checks that I had not planned: the same sample, evaluated just under its fix's commit timestamp, finds
phantoms; and comparing a long edit's area at two timestamps says whether its refusal, or its success, was deserved.

The geometry is 30 lines of its own with a 0.1 mm "either answer" band, rather than GEOS, which would have been
linked into the server's binary. PostGIS, which uses GEOS, agrees with it: 1,158 of 1,158 answers in the first run.

**The price.** A second run needs the first run's writes. The cluster therefore lists the runs that have edited its map,
and a report says NOT CHECKED when a record is missing, instead of crying wolf.

**It cried wolf once anyway.** The first heavy run gave 4,135 "wrong content" answers. The generator padded the notes
to a total length that included the stamps' digits, so the oracle expected different notes after an edit. Lean maps have
no notes. I fixed the generator and added a test; later heavy runs had no wrong answer.

## Tuning PostGIS

3 million features, three cores, a shared machine, single runs of 5 s; operations per CPU-second.

| Choice | Result |
| --- | --- |
| `ST_Intersects` alone, or skipped for boxes well inside | 1,702, 1,963: skipped |
| Index scan or bitmap scan | 1,963, 2,041: within noise |
| Fixes with 6, 12, 36 connections | 829, 1,175, 1,204: 36 for fixes alone |
| The mix with 12, 24, 48 connections | 1,756, 1,765, 1,608: 24 |
| Predicate locks per page: 2 or 64 | 1,130, 1,175: within noise |
| Heavy rows toasted, or kept inline (separate runs, the first beside other benchmarks) | 349, 481: inline |

## Wrong guesses

- **"Per CPU-second is immune to a busy machine."** On the shared machine the mix was 5,019 against 1,480, or 3.4 times.
  On a quiet one, with little changed, it was 7,254 against 2,557, or 2.8. PostGIS suffers more from neighbours, so the
  busy machine flattered us. Published ratios come from the quiet one.
- **Counting operations by when they were due.** Under overload, work finished after the window was divided by CPU time
  inside it: 9,545 a second were reported on a cluster whose peak was 5,100. Rates now count completions.
- **Disk size without logs** gave 4.4 times smaller, but the log was the only copy of unflushed rows. With it, 2.2.
- **One cluster for all hot-city cases.** At 20,000 inserts a second a town doubles its density in under a minute, which
  would favour whichever case ran first. Each case now gets a new cluster.
- **The highest passing rate as the headline.** It came out at 5.5 times PostGIS, which meets the target, and at 2.4
  times in an earlier search. With five-second trials it measures who met a stall. I do not claim it.

## Four ways in which it flattered or misled

| What it did | Why that mattered | Now |
| --- | --- | --- |
| A thread of the generator was one session | Its token was microseconds old, so only a leader could answer. A tablet's is about 600 ms old | A session for each tablet, and a gate on staleness |
| Gated trials took 25 to 60 s | The towns never changed, and that is when the tail is worst | Short trials only find the rate. The one that counts spans two changes |
| PostGIS had one pool size, and was also timed at 90% of its peak | The p99 rows measured its queue, not its speed | Five sizes are tried for each load, and those rows are gone |
| Separate machines had no floor | A slow day looked like a slow build | `varde floor`, which sets the gates when its own p99 is above 5 ms |

Staleness is measured against every commit that the generator's thread has heard of, anywhere on the map. That can only overstate it, and needs no clock but the generator's own.

The first run of `fleet.py`, on 24 one-core machines with 40 million features and a fifth of the day, at `39f39bd`, shows the collapse as well as 120 machines do, for a fifth of the cost:

| Step | Search p50, p99 (ms) | Fix p50, p99 | The median machine busy | Of which Varde |
| --- | --- | --- | --- | --- |
| The floor, with 26 KB replies | 2.0, 6.5 | 3.7, 9.1 | 30% | |
| The day, 125 s | 2.8, 135 | 9.1, 225 | 53% | 20%, or 350 microseconds an operation |
| Plain clients, 15 s; 80% completed | 5,636, 12,321 | 7,471, 15,598 | 95% | 26% |

Each change of towns saturated exactly one machine, for ten seconds, with a p99 of 1.5 s. On these machines the network's tunnel costs more than Varde does, so bytes and packets count for more than on loopback.

## Where the time went

`perf` on saturated nodes soon after the baseline. A search: `sendmsg` 23%, scanning files 24% and memtables 9%
(probably cache misses). A fix: applying on three replicas 16%, of which finding the old version by id 10%;
`sendmsg` 15%; the log's thread 8%. A load: validating features 22%, copying 15%, writing files 10%. Validation
re-encodes each feature to prove that it is canonical; a direct check is the obvious next step, and is not done.

## GDAL rounds

Of 21,005 doubles, 1,000 of them one ulp from a short decimal, `ogr2ogr -f GeoJSON` changed 10,948 coordinates by default, 1,002
with 17 significant figures, and none with 21. CSV type detection turned the code 0301 into 301, so columns stay text.
OSM ways and relations can share a feature id within one layer, so only GeoPackage's feature ids are kept.
