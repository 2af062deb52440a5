# A workspace was committed into a closed collection

**Found by** an independent tester (a model) of the fixes to the catalogue and to undeleting.

**How it showed.** Its degrees were stored as metres, so a point lay 6,600 km off once the collection was opened.

**Cause.** Only requests that name a collection were refused.

**Fix.** A commit gets 503 if its changes touch a closed collection. Edits made after the loss must still be written again once it is open.

**Test.** `test_a_closed_collection_takes_no_workspace_and_is_restored_closed`.

**Cost.** While any collection is closed, each commit of a workspace first lists its changes.
