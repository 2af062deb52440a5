# A new archive in an emptied folder took the stopped one's terms

- **Found by** an independent tester (a model) of the fixes to the archive.
- **Showed as** a `--keep` that nobody had asked of the new archive, and no word of it.
- **Cause.** The catalogue remembers a stopped archive's terms by its path.
- **Fix.** They count only if the destination is not empty, and `archive start` prints the terms.
- **Tests.** `test_a_new_archive_in_an_emptied_folder_has_the_usual_terms`.
- **Cost.** One listing at a start.
