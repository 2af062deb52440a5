# The map page called edits private on the live map

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** The reply to Open was lost. After that workspace was committed, Open with the same name went to the live map, and said
  "Edits here are private until you commit."
- **Cause:** The page still had the first try's retry key, so it got the ended workspace. It then did not check that it was in it.
- **Fix:** After a repeat, the page checks that the workspace is open, and otherwise makes a new one. It reports success only if it is in that
  workspace. "Undo this commit" shares the code.
- **Test:** `test_open_after_a_lost_reply_leads_to_one_open_workspace` in `tests/map_page/test_map_slips.py`.
- **Cost:** One more request after a repeated Open.
