# A new user's start, and the last features, tried from outside

An independent tester (a model) did this for 0.6.0, on a crowded machine. No latency here is a measurement of Varde.

## The start

It used a fresh clone with no test data beside it, no QGIS, `JOBS=8` and a warm ccache. The Debian packages were installed already, and SeaweedFS was copied into `.cache`, so neither download was tried.

| Step | Commit | Result |
| --- | --- | --- |
| `make demo` | c3cb2b39 | Exit 0, no wrong answer, and the map page was served. It missed the fix gate, at 28 ms |
| `make test` | c3cb2b39 | **Failed** at its first part: 177 of 178 passed, and `--zones --seed 45` tore a junction. That seed passes at acba105b |
| `make test-real-time` | acba105b | Passed |
| `make test-clusters` | acba105b | **Not completed.** 981 tests passed, and then the tester's own load filled the disk. Many failed in those two minutes, and the run was stopped without their reports |
| The 157 shortest of the 298 Python test files | acba105b | 1,341 passed, 85 were skipped, and 58 failed as expected. Exit 0 |
| The README's "Your own data", and [A first map](../docs/starting/first-map.md) | c3cb2b39 | As written |
| `make -o tuned deb` and `dist` | acba105b, with a tuned program of 783d1f08 that was built elsewhere | Both were made. `apt-get -s` would install the package. A first map ran from a copy of the `dist` folder |
| [Deploying](../docs/operating/deploying.md), from the unpacked package, on loopback and without systemd | The same | Three nodes with TLS were well. 1,000 operations a second for 10 s passed every gate |
| [The main job](../docs/internals/benchmarks.md), from the same: 3 million features, 10,000 a second for 60 s | The same | No operation failed, and none of 22,741 checked answers was wrong. It missed both latency gates (549 and 170 ms), with a load of 65 on the machine |
| A first try of that, which filled the disk | The same | 439,288 operations failed. None of 14,453 checked answers was wrong |

So nobody has seen `make test` pass from end to end in this clone. Its Python part alone takes about 40 minutes with `JOBS=8`.

**`make test` would have failed for every new user.** A skip fails the run unless its reason is a known one, and two reasons were not: that of `tests/offline/in_qgis` without QGIS, and that of the object store without `micromamba`.
CI has both programs, so it never met them. Both skips are now allowed, and [testing.md](../docs/internals/testing.md) lists them. A machine that allows no namespaces still fails the run.

## The last features

| Tried | Result |
| --- | --- |
| `GEOMETRY_TYPE`: 25 filters on every kind of shape, with indexes, snapshots, workspaces, `near` and counts. Also the feed, a checkout, an export, a tile rule and 21 odd filters | No wrong answer. Inside `CASEI` it gets 400, which the manual now says |
| 350 changes of shape under receipts and workspaces | All 60 that changed an answer were refused |
| An upgrade from 0.5.0 | Counts refuse the function until the end. A tile rule does not: a known issue |
| First pyramids of 40,000 features under edits, splits and kills, seven seeds | All 49 tiles agreed with searches, within three cells |
| Counts and distinct values of mixed layers in QGIS, also on 0.5.0 and during an upgrade | Equal to what the layer reads |
| 1,200 random races of roads with signs | `"mine"` lost or misplaced a sign in 10, after two commits of a colleague. That was mended, and the same seeds, now all without joints, gave none |

Two needless refusals remain, in `tests/fields/test_open_answers.py`: 422 for an orphan after a second answer (6 of those 1,200 ended so), and for ends that do meet, after rival joins under joints.
