# The real QGIS in CI

**Problem.** Its tests ran only under `make test-qgis`, which listed some of their files. CI skipped them all, and had four minutes to spare.

**Choice.** `.ci/run` sets `QGIS_PREFIX_PATH` for every target, so no list is kept, no test runs twice, and a missing QGIS fails them. It is fetched while the program compiles,
which took 30 s with an empty cache. A separate run of `test-qgis` would have repeated every other test of those folders.

**Time.** In an earlier run, compiling under the sanitizers took 220 s with nothing beside it, and their C++ tests 175 s, most of it on two processors. The first now uses what the
other tests leave idle, and the second runs beside the upgrade tests. Those C++ tests keep their priority, since some use real clocks.
