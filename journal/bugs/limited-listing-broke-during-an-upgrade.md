# A limited reviewer's listing got 400 during an upgrade

- **Found by** an independent tester (a model) of the upgrade from 0.4.0. No release had it.
- **Showed as** 400 "malformed encoding" when an old node was asked for the second page of a workspace's changes, some of which the reviewer could not read.
- **Cause.** The cursor marked the listing as partial, in a field of format 5, whatever the cluster's format.
- **Fix.** Until the upgrade has ended, cursors go without the mark. The last page's `shown` keeps it, since that value must be refused anyway.
- **Elsewhere.** Of the signed tokens, only the feed's cursor has gained a field too, and it waits for the format.
- **Test.** `test_a_listing_that_leaves_out_changes_goes_on_at_an_old_node`.
- **Tried.** At first that was all, and a second tester then approved unseen changes after her rights were widened. Working the mark out from the collections that the workspace has written refused a whole listing, if a hidden addition had been taken back. So the last page looks through the changes again: `test_such_a_listing_approves_nothing` and the test after it.
- **Left.** During an upgrade, rights that are widened between two pages lose the mark, as do a last page from a node of 0.4.0 and an upgrade that ends between two pages. The first is an expected failure.
