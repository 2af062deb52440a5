# An approval covered changes that its listing left out

**Found** by an independent tester (a model) of rights and HTTP.

**Seen.** A reviewer listed a workspace without the right to one of its collections, got that right, and approved with the old listing.

**Cause.** `shown` named the workspace's state, but not whether all of it had been shown.

**Fix.** It says so, and cursors carry that from page to page. Such an approval gets 412. Leaving `shown` out would have broken clients that only list.

**Test.** `test_an_approval_covers_no_change_that_its_listing_left_out`.

**Cost.** During an upgrade, an older node refuses the cursor of such a listing.
