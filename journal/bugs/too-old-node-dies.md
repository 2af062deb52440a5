# A node that was too old stopped at an assertion

- **Found by** reading the code, [earlier](../formats.md), and now shown with the program of 0.2.0.
- **How.** Three nodes were upgraded, written to and killed. One went back to 0.2.0 on an image from before. The cached catalogues of the others were put back too, as if their last save had not happened.
  The old node stopped in 4 of 4 such runs, and in neither of two with the caches left alone.
- **Cause.** A host took the format for its messages from its cache alone, and so sent entries of format 3 under the number 2.
- **Fix.** It also learns the format from each shard's entry that it applies. In 6 of 6 such runs the old node then said that it is too old, and kept running.
- **Test.** `Upgrade.ANodeOnAnImageOfTheOldReleaseIsNotSentWhatItCannotApply`.
- **Cost.** None that was noticed.
- **Left.** A leader whose entries of the new format are all still unapplied has not learnt it. That was not seen.
