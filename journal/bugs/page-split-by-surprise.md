# A click split a line long after Split was pressed

- **Found by** an independent tester (a model), who used the map page in Chromium.
- **It showed** when the hint had faded, and Escape had been pressed.
- **Cause.** The mode had no lasting sign and no way out.
- **Fix.** The panel shows it, and Escape or a second press ends it.
- **Test.** `test_escape_ends_splitting`.
- **Cost.** None.
