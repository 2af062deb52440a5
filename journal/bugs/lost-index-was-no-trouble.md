# An archive that had lost an index was called well

- **Found by** an independent tester (a model) of the archive.
- **Showed as** a gap and a new base, while `varde archive status` exited with 0.
- **Cause.** Upkeep removes a link's index first, so a link without one was taken for merged or expired.
- **Fix.** After each round of upkeep, the archiver compares the moments that were listed with those that the links still reach. Any that have gone, and are too young to have expired, are trouble.
- **Rejected.** Exiting with 2 for any gap, since a `stop` leaves one on purpose. Looking for parts without an index, since an idle link has no parts.
- **Test.** `test_a_lost_index_is_trouble_until_it_is_put_back`.
- **Cost.** One more pass over the links' names every 16 steps.
- **Left.** The next archiver lists the gap, and no longer calls it trouble: the record does not say why there is one. See `test_a_lost_index_is_still_trouble_for_the_next_archiver`.
