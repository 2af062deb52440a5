# Expiry was called a lost index

- **Found by** an independent tester (a model) of the [report of a lost index](lost-index-was-no-trouble.md), which caused it.
- **Showed as** "an index is missing" and exit code 2, after `--keep` was lowered and raised and the archiver restarted. The opposite showed too: after a long downtime, a lost index was no trouble.
- **Cause.** The archiver worked out from dates and the present `--keep` what might have expired, and took over its predecessor's list.
- **Fix.** It answers only for moments that it has listed itself, and excuses those that its own upkeep has let expire. After a round that failed, it excuses all that is old by date.
- **Rejected.** Telling expiry from loss by the parts that are left, since an expiry that is cut short leaves parts too.
- **Tests.** `test_moments_that_expired_under_the_last_archiver_are_no_trouble` and `test_a_lost_index_is_trouble_though_a_fast_clock_calls_it_old`.
- **Cost.** An index that is lost just before an archiver begins shows only as a gap, as in 0.4.0.
- **Left.** So does one that is lost while the archive is stopped: `test_an_index_that_is_lost_while_the_archive_is_stopped_is_trouble`, an expected failure. The destination would have to record what was listed and what has expired.
