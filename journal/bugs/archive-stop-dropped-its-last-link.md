# `archive stop` gave up its last link, and exited with 0

**Found by** an independent tester (a model), in the part on the archive.

**How it showed.** After an import and a stop on a slow line, a restore had 1 of 40,001 features.

**Cause.** The node waited five seconds, and then stopped whatever had come of it.

**Fix.** The request gets 503 unless the archive has reached its time. The command then repeats it for one fixed moment, so that it ends although commits go on. It fails if the archive is in trouble, unless given `--force`.

**Cost.** Stopping an archive whose destination is lost takes `--force`.

**Test.** `test_stop_waits_for_a_slow_last_link`, `test_stop_fails_without_its_last_link_unless_forced`.
