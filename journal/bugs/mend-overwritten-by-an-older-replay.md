# An older lost commit overwrote the edit that mended a replay

- **Found by:** an independent tester (a model) of restores.
- **How it showed:** After a refused replay was mended, the newest unsent value was replaced by an older one, unasked.
- **Cause:** The row's whole edit moved into the commit that was due, ahead of later commits of the same fields.
- **Fix:** Those commits take the mended values on both sides, so they no longer change them.
- **Test:** `test_a_mend_is_not_overwritten_by_an_older_commit`.
- **Cost:** The overwritten value never appears in the restored history.
