# A colleague's id became a link in QGIS's message bar

**Found by** an independent tester (a model), in the part on access.

**How it showed.** A refusal showed a live link with a colleague's words, and hid its reason.

**Cause.** QGIS shows a provider's errors as HTML.

**Fix.** `Provider.report` escapes the signal's text, and leaves `commitErrors()` plain.

**Cost.** None.

**Test.** `test_a_colleagues_id_stays_text_in_the_message_bar`, in `tests/qgis_plugin`.
