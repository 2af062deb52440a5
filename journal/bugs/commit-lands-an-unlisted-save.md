# The map page committed a save that it had not listed

**Found** by an independent tester (a model) of the map page.

**Seen.** A co-editor saved between the page's last look at the changes and its commit, and that save landed.

**Cause.** A commit could not say which changes it was meant for.

**Fix.** It may name the `shown` of a listing, and gets 412 by the same check as an approval. The page sends it whenever it shows the whole list.

**Test.** `test_a_commit_lands_only_the_listing_that_it_names`, `test_a_save_just_before_the_commit_does_not_land_unlisted`.

**Cost.** One fresh read for such a commit. During an upgrade, an older node refuses `shown` with 400.
