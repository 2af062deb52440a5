# An import or its `--resume` stored features twice, skipped them, or could not finish

Found by independent testers (models), on files and on clients.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A batch doubled after a 408 or a certificate error | Any `invalid` error halved the batch under new keys, though the first key had no record | Only the cluster's own refusal halves a batch |
| Another account's `--resume` stored all again | Retry keys are per account | The [logbook](../import-logbook.md) refuses it |
| `--resume` after a restore skipped what was lost | The value said what to skip | The logbook says it |
| An edited file, or a pipe that had broken off, doubled or skipped records | Other content makes other requests | The logbook refuses changed chunks; a pipe that ends within a line stores nothing of its last chunk |
| An ended rule or approval still refused a resumed run | Keyed refusals are final | Each later run may use one more key, after the earlier ones' refusals. Later upserts of that feature are then written again, so that the last still wins |
| No value after SIGHUP | No handler | A handler, and the value is printed at the start from 1 MB |
| The import ended when the node in `--url` died | Each thread knew only that node | All clients know every node, and wait five minutes |

Tests: `tests/bulk/test_bulk_resume.py`.

Cost: see the logbook. A proxy's 413 now stops the import, where halving used to get past it: an earlier run may have stored that batch whole.
Values that 0.2.0 printed are refused.
