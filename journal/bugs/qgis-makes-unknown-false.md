# QGIS made a missing truth value false

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** The table showed false, `IS NULL` found nothing, and a split or copy stored false.
- **Cause:** QGIS's cache gives a null truth value back as false.
- **Fix:** Such a field is offered as text, and is saved as a truth value again.
- **Test:** `test_qgis_is_shown_as_text_what_it_would_not_keep`, and `"lit" IS NULL` with the real program.
- **Cost:** No check box. A filter must say `"lit" = true`, since `NOT "lit"` and `"lit" = 1` no longer match.
