# A sync's clashes took gigabytes

- **Found by** an independent tester (a model), who strained the limits.
- **It showed** as each node in turn past 3 GB, for a sync of 150 KB whose 1,500 edits of large lakes clashed.
- **Cause.** Both features of every clash became GeoJSON at once, and the whole was copied several times.
- **Fix.** The list is written while it is sent. Features too large for the loop are written beforehand, and after 32 MB of those the list ends with `more`. The same sync now peaks at 358 MB.
- **Tests.** The first two of `tests/api/test_bounded_requests.py`.
- **Cost.** Clashes of many huge features take several rounds.
- **Failed first.** `final` was put before the body's last byte, which was now in the middle of a number. The tester's script did not notice.
- **Left.** The stored features themselves, up to twice 128 MiB, are not reserved.
