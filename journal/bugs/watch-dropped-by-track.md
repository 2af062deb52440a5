# The map page's Watch watched nothing that the workspace did not track

- **Found by** an independent tester (a model), on the clients.
- **How it showed.** The page said "Watching", and the commit landed over a building that had been put there since.
- **Cause.** Watch made ordinary searches, which `track` narrows or ignores.
- **Fix.** It sends the searches' receipts in a transaction without writes. A receipt is a dependency whatever is tracked.
- **Test.** `test_a_watch_holds_whatever_the_workspace_tracks`.
- **Cost.** One more request.
