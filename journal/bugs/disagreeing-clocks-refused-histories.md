# Clocks that disagreed refused every history

- **Found by** the simulator, with `--rules --seed 24002035`.
- **Showed as** 503 "the nodes' clocks keep changing" for a feature's history, long after the last fault.
- **Cause.** The seed leaves four clocks that all differ. With an even number of nodes there is then no agreed date after a leap, and a history waited for one, although it is asked for by id.
- **Fix.** If the catalogue answers and there is still no agreed date, the history comes without `time`. Reads by date still get 503.
  The feed's `since=now` was taken for a date and waited too (`--rules --seed 27008592`). It no longer does.
- **Tests.** `Dates.AreLeftOutOfAHistoryWhileNoMajorityOfTheClocksAgrees`.
- **Cost.** Such a history takes two seconds.
