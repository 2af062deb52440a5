# The map page offered a commit "such as undefined"

- **Found by:** an independent tester (a model), in the part clients, as a lead.
- **How it showed:** Among commits to undo, one whose example's collection had been deleted was named by `undefined`.
- **Cause:** The reply then has no name for it.
- **Fix:** The page says that it is a deleted collection's.
- **Test:** `test_an_offer_whose_collection_has_been_deleted_since_says_so`, with a made-up reply. Deleting a commit's oldest collection first did not give such an example.
- **Cost:** None.
