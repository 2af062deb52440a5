# A quick, steady CI

**Problem.** `.ci/run` took 42 minutes on 32 cores, reported its lint last, and ran compilers beside tests with deadlines. Work failed to land over a dead link and over unsteady tests.
25 minutes of 32 cores are 48,000 CPU-seconds.

All figures are from samples on a machine with a load of about 60, where one compile's CPU time varied by up to a factor of two. Totals marked ≈ are scaled from them.

## Where the time went

| Work | Before | Now | By what |
| --- | --- | --- | --- |
| Mutations: playing | 29 CPU-s of scripts for each of 83 rules, **one after another** | 1,020 CPU-s in all, side by side, without the long search for `merged-ends` | Each stops at its first objection. The slowest script comes after ten seeds |
| Mutations: building | A whole tree | About 65 files | Only those that include `base/rules.h` are compiled again, and linked before the release's libraries |
| clang-tidy | Two files: 18 and 36 CPU-s | 7 and 15. A tenth of the files took 483, so ≈4,800 | Version 22 does not match inside system headers. Its 19 new checks are off, so the list is the same |
| Sanitized build | Two files: 36 and 26 CPU-s | 21 and 18 | `-O1` with little inlining. It also leaves out `sim_test` and two benchmarks, which it built and never ran |
| Earlier releases | Three | One, ≈4,500 CPU-s | Nodes roll only from the release before |
| Python tests | 8 workers, and four pools in turn | 16 workers. One pool, and one for the sanitized nodes | Longest first |
| Seeds | ≈2,100 CPU-s | The same | They run beside the Python tests, on cores of their own |

I had guessed that the builds made the 42 minutes. The mutations' scripts alone explain 35 or more.

## Tried and left

| Option | Result |
| --- | --- |
| Sanitizers at `-O1` with the usual inlining | No gain: 36 CPU-s. At `-O0`, 16, but such nodes would be too slow for their deadlines |
| Outlined checks of addresses | 21 against 26 CPU-s by themselves, and nothing on top of less inlining |
| The price of less inlining | A loop over maps and the codec takes 0.96 s, against 0.73 at `-O2`. With a threshold of 100, 0.80 |
| No listing of formats outside the release's tree | 13% of two files' time, and none of a sanitized one's. Not worth a switch |
| Ten seeds with `--archive --rules --indexes` before a rule's long search | They caught one of three hard rules, which plain seed 15 catches too. `merged-ends` escapes 310 plain seeds, and 59 of 60 with an archive |
| The simulator at idle priority on the tests' cores | Not run. A node reads its processors' idle time, so they would all seem busy to the balancer |
| Unity builds | Not run. Files' private names would clash, at a distance from whoever adds one |

## The catalogue's view

`Collection`, `Pin`, `Settings` and `ShardInfo` have headers of their own, and `catalog.h` only declares `CatalogView`. With `shard/protocol/messages.h` on those too, about 350 files include the view, where 431 did.
That is less than I hoped: the catalogue's state holds a view, most of the coordinator and the API read one, and the simulator's tests see it through `host.h`.

## Steadiness

Six workers on three cores, beside compilers, is three times CI's crowding. Of 3,600 tests, one failed there for a reason of its own: the map page replaced an option between the test's look and its click.

`scripts/steady.py` then failed `test_a_few_detailed_bands_land` in nine runs of ten. The fault was the product's. Each batch of a rule's check earns its commit another 8 s, and a batch that was reckoned at one second
could take longer than that on crowded cores. A batch now ends at a quarter of a second. The test still failed two runs of ten, beside compilers with the priority of the node's workers, which CI no longer has.
Alone it took 29 s, against 26 before, in one run each.

The tests of torn features still take another cluster if a bystander notices their old image, about once in 150 runs. They run `varde admin rescue` on a real folder, which the simulator cannot, and they have five tries.

## A whole run

With every build already made, a run on 32 idle cores took about 13 minutes: 262 s for clang-tidy beside the mutations, and then 441 s for the Python tests beside the simulator.

The first whole runs showed what samples had not. Two mutations could be caught only in format 3, and each then searched 20,000 seeds ([loosened-checks.md](loosened-checks.md#changes-for-060)). Rules that few ordinary seeds reach now get seeds with an archive or with pieces.

## A cold run

On a fresh machine the run took 1,927 s, of which some 1,170 were installs and compilers. The samples below are CPU-seconds at a load of 40 to 90, where a figure can be off by a third.

I had expected the codec and the optimiser. But in 15 ordinary files `-ftime-trace` gave 55% of the time to parsing **our own headers**, mostly for the `optional`, `vector` and `map` of each struct's fields.
The symbols of all 821 object files showed the rest: about a quarter of their 73 MB of code was the listing of formats, which the linker drops.

| Change | Gain |
| --- | --- |
| A precompiled header for each of nine folders and four folders of tests | Files that use no codec show it by itself: `placement/cost.cc` 6.9 to 0.9, `slow_searches_test.cc` 17 to 4.4. It costs 10 to 20 for each header, and 1 GB of disk |
| The codec: a field's format is a constant, where each field had its own `std::apply`; structs share the functions that visit their fields; the listing's logic is out of line; 17 types and fmt's formatter are compiled once | Not timed apart from the headers. Together: `landing.cc` 40 to 15.5, `nearest.cc` 22 to 8.4, `upkeep.cc` 12 to 4.6. The listing is the same to the byte |
| ccache's depend mode | A miss no longer runs the preprocessor: 0.9 for each of about 1,700 files |
| Huge pages for the compilers' heaps | 4% and 13% in two trials, and 7% of clang-tidy. jemalloc gave compilers nothing |
| clang-tidy with the folders' headers | Three files: 19, 8.9 and 8.8 to 9.2, 5.2 and 9.1. About 250 go to building and checking those headers |
| 0.5.0 with precompiled headers, and without the listing or line tables | `landing.cc` 14 and `nearest.cc` 9, where today's took 40 and 22 with only the libraries precompiled. Its program is still optimised as released |
| One copy of the shard tests' mocks | 29 once, and not in each of four files |
| The map page's generated files have a target of their own | No CPU. But no file of the API, the tools or the simulator could start before all the libraries below were finished, `shards.cc` among them |
| The longest chain of steps has priority, and QGIS comes while packages are installed | Not timed. The mutations' tail now lies beside other compilers |
| The sanitized and the plain simulated tests run side by side, and so do the last three targets | By a run's log, about 70 s: one sanitized test of 268 s used to start last |

The whole release tree, with its tests and the mutations' programs, then took 6,550 CPU-s, still with ccache's preprocessor.
By these samples a cold run should take about 1,200 s: 100 for installs, 620 for some 20,000 CPU-s of compilers, clang-tidy and mutations, and 470 for the tests. That is arithmetic, and the sanitized tree's share is a guess.

The server seems no slower. One seed of the simulator took 2,630 million instructions, against 2,708. The mix on crowded cores, in turn, gave 4,157, 4,986 and 5,950 operations per CPU-second, against 5,672, 4,591 and 4,720, which shows only the noise.

**A check nearly lost.** CMake marks a precompiled header as a system header, and with it all that it includes. That silences the compiler's warnings in ours, and clang-tidy's. `CMAKE_PCH_PROLOGUE` is now empty,
and clang-tidy also reads each such header by itself. Four faults planted in one and in its user were all found: a macro, a template and two dropped errors.

| Tried and left | Result |
| --- | --- |
| `-Wreserved-identifier` in place of clang-tidy's dearest check | The same 16 findings, and no gain. The profile charges whichever check first reads the whole precompiled header, and the next one then pays |
| 0.5.0 at `-O1`, or with little inlining too | 9% and 23% less, for slower nodes in tests with deadlines |
| The simulator's tests at `-O1` with little inlining and no line tables | A third less, or about 15 s of a run. But the linker would prefer their copies of inline functions to the optimised ones |
| Installing the linters while the first files compile | Not run. apt may replace the C library's headers under a precompiled header |

## A second cold run

It took 1,927 s again: 1,036 for part 1, in which every core was busy, and then 875 for the simulator on its 8 cores, beside 620 for the Python tests on 24.
The CPU-seconds below are from a machine that is about twice as fast as that one, at a load of 40 to 300.

| Step | CPU-s | Change |
| --- | --: | --- |
| This program and its tests | 3,640 | None |
| The sanitized build | ≈4,300, by eight files | None |
| 0.5.0 | ≈2,500, by an earlier sample | 1,950 in a whole build at `-O1` with little inlining. Its nine tests pass |
| clang-tidy | ≈3,800, by 18 files | 1,680 in a whole run with bundles. A third of that went to reading nine bundles' files again, and now only those are that a complaint names |
| The mutations' play | ≈1,500, by its time on five jobs | Moved to part 2 |
| Seeds | ≈2,200, at 0.85 each | In 130 parts in place of four |
| `sim_test` | 410 | In 24 parts in place of 12, and with jemalloc |
| The Python tests | Over 2,550, without the nodes that detach | 20 workers on all cores, in place of 16 on 24 |

**clang-tidy.** With one cheap check a file takes 1.6 s, and with all 6. Leaving out the two that the profile blames saves under a tenth. Probably the first check that asks for a node's parent makes it load and map
the whole precompiled header. A bundle pays that once: 21 files took 14 s. Two checks report only in the main file, so a file that has something for them is always a bundle's main file. Eight faults planted in one bundle were all found.
Names that clash cost only time, so this has none of a unity build's trouble.

**Idle time.** The Python tests mostly wait, and had three quarters of the cores to themselves. The simulator and the mutations now run on all cores at `SCHED_IDLE`. That had been left for fear of the balancer's view of idle time.
But the whole Python suite, with eight workers on 16 cores at a load of up to 300, failed one test of 4,281, for a fault in its set-up. A seed's limit is now in processor time.

**Order.** `tests/durations.txt` lacked 44 files, among them the longest, `test_races.py`, which therefore started late. The sanitized build goes first, so that its slowest test runs beside the other builds.

By these figures part 1 should take 800 to 850 s and part 2 550 to 650. That is arithmetic: the cut in CPU is about a fifth of part 1, and the rest is idle time.

| Tried and left | Result |
| --- | --- |
| Making seeds cheaper | The profile is flat: `memmove` leads with 3.4%, and no function of ours has 2%. The 6,370 s that CTest showed were time on crowded cores, times each test's processors |
| Unity builds, on eight files | 19% less when sanitized, and 26% otherwise. A clash of names would break the build, or choose another overload |
| The sanitized build without line tables, or with the fast register allocator | 8% and 11% of one file, for poorer reports or slower tests |
