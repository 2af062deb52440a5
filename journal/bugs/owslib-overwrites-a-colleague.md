# A stale write from OWSLib overwrote a colleague's change

- **Found by:** the known bugs.
- **How it showed:** The last update or deletion won.
- **Cause:** OWSLib sends no condition, and follows no links.
- **Fix:** It sends back the members of a feature, so each now has `etag`, which becomes the condition. An update without it, and a deletion, need `If-Match` on the live map, with `*` for a blind write.
- **Test:** `test_a_stale_update_from_owslib_is_refused`, `test_owslib_must_choose_a_blind_write`, and `test_owslib_overwrites_no_colleague` with OWSLib 0.35.
- **Cost:** A program that deletes, or builds its updates from nothing, must set a header. A feature must be read again before a second update.
- **What failed:** Under another `User-Agent` OWSLib is any program, and may write blindly.
