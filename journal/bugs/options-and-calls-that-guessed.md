# Options and calls that did something else in silence

**Found by** an independent tester (a model), in clients.

| Showed as | Cause | Fix |
| --- | --- | --- |
| `--keep 6M` cut history to six minutes, and `--keep d` to a day | CLI11's units ignore case, and need no number | Both are refused |
| An empty `--workspace` or `--snapshot` read the live map | Empty stood for absent | It is refused |
| Python's `discard()` of a landed workspace returned | It hid every 404 | It raises, unless the object itself has been told of the commit |
| `track=False` in a workspace's transaction was tracked | The receipt joined the commit | It is left out |
| A large commit over a slow link always ended in doubt | Twelve seconds bounded the upload and the wait | The body goes in pieces, and the wait grows with it |

**Tests.** `tests/operations/test_unclear_options.py` and `tests/python_client/test_python_client_doubts.py`. The slow link has none, since it would take half a minute.

**Cost.** `5M` must be written `5m`.
