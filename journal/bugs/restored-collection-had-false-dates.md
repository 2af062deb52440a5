# A collection from another restored cluster had false dates

- **Found by** an independent tester (a model), in the part on restores.
- **Showed as** versions with a `time` that was days off, even in the future.
- **Cause.** The copy keeps its timestamps, and the target dated them by its own eras.
- **Fix.** The command sends the source's eras. The collection records the span from where the two clusters' dates part, and those versions have no `time`. Their shared past keeps its dates.
- **Test.** `test_versions_from_another_restore_have_no_false_dates`.
- **Cost.** Two timestamps in each collection. Eras for each collection would have kept the true dates, for much more catalogue.
