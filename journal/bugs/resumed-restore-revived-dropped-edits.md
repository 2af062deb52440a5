# A restore that went on after a merge revived dropped workspace edits

**Found by** an independent tester (a model), in the part on the archive.

**How it showed.** A restored workspace had edits that its editor had given up. Landing it overwrote a colleague's commits, with no clash.

**Cause.** Merging joins a version and its end. A restore left out ended versions of layers without a past, so the end never reached the row that it had loaded from the unmerged link.

**Fix.** A restore leaves them out only of a base. Retry records are sent as bare ends, since a whole one replaces any later row of its id. The fix is in the reader, so it also serves links that 0.4.0 merged.

**Considered.** Keeping the ends apart in merged links would not mend those already written.

**Cost.** A restore loads the ended rows of open workspaces, which clean-up then drops.

**Test.** `test_a_restore_that_goes_on_after_a_merge_revives_no_dropped_edit`. Half of the simulator's restores from an archive now stop, have their links merged, and go on.
