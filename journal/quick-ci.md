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

About a dozen files of the catalogue each compile the codec of its commands or its state, for 30 s or more each. One explicit instantiation would spare most of that.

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

With every build already made, a run on 32 idle cores took about 13 minutes: 262 s for clang-tidy beside the mutations, and then 441 s for the Python tests beside the simulator. A run from cold caches has not been timed.

The first whole runs showed what samples had not. Two mutations could be caught only in format 3, and each then searched 20,000 seeds ([loosened-checks.md](loosened-checks.md#changes-for-060)). Rules that few ordinary seeds reach now get seeds with an archive or with pieces.
