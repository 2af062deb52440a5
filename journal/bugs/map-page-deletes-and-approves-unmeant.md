# The map page deleted on Save, and approved on a double click

- **Found by:** an independent tester (a model), in the part map page.
- **How it showed:** Save after an unconfirmed Delete sent the Delete. A double click on Approve approved the list that its first click had just
  loaded.
- **Cause:** The page repeated any unsettled write before the next. A button was disabled only while its request ran.
- **Fix:** Save sends its change against the same ETag, so at most one of the two applies, and repeats the Delete only to learn its fate once that
  version is gone. A click that is the second of a pair is ignored, and Approve asks first after it has replaced the list. Every request that changes
  something has a retry key.
- **Test:** `tests/map_page/test_map_slips.py`, in Chromium.
- **Cost:** One more question after a refused approval.
