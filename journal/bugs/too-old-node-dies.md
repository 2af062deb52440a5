# A node that was too old stopped at an assertion

- **Found by** reading the code, [earlier](../formats.md), and now shown with the program of 0.2.0.
- **How.** Three nodes were upgraded, written to and killed. One went back to 0.2.0 on an image from before. The cached catalogues of the others were put back too, as if their last save had not happened.
  The old node stopped in 4 of 4 such runs, and in neither of two with the caches left alone.
- **Cause.** A host took the format for its messages from its cache alone, and so sent entries of format 3 under the number 2.
- **Fix.** Its log records the cluster's format before any entry or base, and a start learns it from there.
- **Test.** `Upgrade.ANodeOnAnImageOfTheOldReleaseIsNotSentWhatItCannotApply`.
- **Cost.** None that was noticed.
- **What failed.** Learning the format from each entry as it is applied cured 6 of 6 such runs. But in seed 799 a new leader, after a power cut, sent entries that it had not applied yet.
