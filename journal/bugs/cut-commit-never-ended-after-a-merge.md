# A cut commit of the feed never ended after a merge

**Found** by an independent tester (a model), who checked a record of the core.

**Seen.** A page had `"complete": false`, and no later page had that commit. A follower that applies whole commits never applied it. 0.4.0 has it too.

**Cause.** The rest of the commit was a large passer-by, which only a shard with its stub marks. After a merge there was no mark, and only a mark could end the commit.

**Fix.** The cursor ends it: a page after a cut always begins with that commit.

**Test.** `test_a_cut_commit_ends_although_a_merge_has_taken_its_last_mark`, which fails without the fix.

**Cost.** None. Before an upgrade has ended, a cursor does not say whether it cut, so a page may begin with an empty commit, as before.
