# A small workspace's commit took over 10 s during a fault

- **Found by** the simulator: `--indexes --seed 31000126` at 8fb52d95. It came with [time for long checks](review-outlasts-every-request.md).
- **Cause.** A page of the search for unique keys ends early when it has waited long. That counted as progress, so the wait was given back to the request.
- **Fix.** Keys that fit one search earn no time.
- **Test.** `ShortCheck.OfKeysEarnsNoTimeByWaiting`, which took 12.4 s without the fix.
- **Cost.** Such a check that really needs over 8 s gets 503 again, as in 0.4.0.
