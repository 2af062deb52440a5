# Commits waited for each other's holds

- **Found by:** an independent tester (a model), in the part edits.
- **How it showed:** Two editors and two tablets on one road landed none of six commits, and fixes waited 5 to 7 s. Harmless fixes to large features
  kept a commit from landing.
- **Cause:** A commit passed younger holds only if it had an editor's hold. The one that it takes by itself gave it no rank. And it took none when
  only the votes had met a change.
- **Fix:** All holds have one total order: editors' first, then those of merging commits, then those of huge transactions, each by age. A commit whose
  votes keep meeting changes takes its hold too, which also stops writes that a shard sees only as stubs. The checker now complains of a commit that
  stands still while no other editor has a hold.
- **Test:** `test_commits_that_race_fixes_and_each_other_all_land_and_never_move_their_bases`.
- **Cost:** None measured.
