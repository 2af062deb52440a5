# Many costly counts of a pile got 503

- **Found by** an independent tester (a model). Its expected failure then broke CI on a slower machine, where a count got no answer within 60 s.
- **It showed** as 503 after 8 s, for 32 counts at once with 12 costly terms, over 60,000 features of which 54,000 lay at one place.
- **Cause.** A walk passes over the whole pile for each batch, so the leader soon changed to a sweep, which cannot end early and so earns no time. The sweep was allowed
  because its tests were estimated at under 1 s, which says nothing about a thread that 32 share.
  On the slower machine many counts were late before they came to sweep, ended their parts early, earned time, and were merely slow. On one core beside two busy loops, over half got their
  right answer after 56 s, while a bystander's searches took 52 ms at most. So no loop was held, and the test depended on the machine's speed.
- **Fix.** A walk whose tests cost over 4 µs a row does not change to a sweep. It passes over about 16 rows for each that it tests, so the tests are most of its work anyway.
- **Test.** `CountsOfAPile.WithACostlyFilterEarnTheirTimeAndLetOthersThrough`, in simulated time. It replaces the expected failure.
- **Cost.** In single runs, one such count took 3.0 s instead of 1.4 s, and the 32 all got their answer after 78 s on one core. Counts of 60,000 long lines under such filters took 0.06 to 0.4 s, against 0.07 to 0.35 s.
- **Not done then** ([since fixed](counts-that-could-not-end-early.md)). Giving up a sweep that is late would also cover cheap filters. But among wide features each request would then waste seconds and get hardly further.
  So a sweep, whose tests are under 1 s alone, still fails on a thread that is too crowded to end it in 8 s.
  In simulation that took turns of 40 ms, and at 20 ms all of 32 counts were answered.

**What a tester of the fix (a model) found.** If only every tenth text was long, the counts still got 503, since the walk judged its tests by the last row alone. It now judges by their mean
(`CountsOfAPile.WithAFewLongTextsEarnTheirTime`). Ten such counts at once, which had all failed, ended after 19 s. One alone took 4.5 s instead of 3.3 s, in single runs on a crowded machine.
