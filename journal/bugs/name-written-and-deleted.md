# A workspace that wrote a new id and deleted it again did not clash with a colleague's feature of that id

- **Found by:** an independent tester (a model), as a lead.
- **How it showed:** The commit got 200, and the feature that the workspace had deleted was on the map.
- **Cause:** A feature with neither a base nor an image lost its edit, and the edit is what a review compares.
- **Fix:** From format 3 the edit stays if anyone could take the id. Any answer to the clash keeps the colleague's feature, since the workspace has no difference from its base.
- **Test:** `test_a_name_that_was_written_and_deleted_clashes_with_a_colleagues_feature`.
- **Cost:** A note for each such id. It is marked, since at first it made the workspace need approval.
