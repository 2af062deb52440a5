# Crashes in turn dated commits over a second late

- **Found by** an independent tester (a model), in the record of requests.
- **Showed as** commits dated up to 1.3 s after their acknowledgement, with one replica and nodes that crashed a second or two apart.
- **Cause.** A host that starts takes the others' time, which may still be 750 ms ahead from the last crash. It counted that debt only at its next review, and meanwhile allowed itself 750 ms more.
- **Fix.** The debt is counted whenever the majority's offset is set.
- **Test.** `ClockOfFive.CountsTheDebtOfATimeThatItJoins`.
- **Cost.** Such a host may wait up to a second before it leads, as one that had kept running does.
