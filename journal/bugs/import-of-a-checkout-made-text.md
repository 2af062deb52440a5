# An import of a checkout turned lists into text

- **Found by** an independent tester (a model) of the clients.
- **It showed** with `--upsert` too, over untouched features. 0.4.0 kept them.
- **Cause.** [Such columns had become plain text](../checkouts-beside-qgis.md), with a description that import did not read.
- **Fix.** It reads it, and notes that only a sync stores just the edits.
- **Test.** `test_an_import_of_a_checkout_keeps_its_types`.
- **Cost.** One query for each SQLite file.
