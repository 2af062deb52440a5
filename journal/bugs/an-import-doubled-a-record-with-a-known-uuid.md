# An import doubled a record whose UUID the map had

- **Found by** an independent tester (a model).
- **It showed** as a second feature, under a UUID that the file never had, when a changed record was imported again. The exit status was 0.
- **Cause.** The server gives a new UUID to any new feature that comes with another's, since QGIS sends pieces so. It also dropped a value that was no text, and the UUID of an upsert whose id had another.
- **Fix.** With the header `Varde-Uuids: own`, a write keeps the UUID that it is sent with, or gets 422. Import sends that, except for an export's edits and under `--allow-duplicates`.
  A check in the importer would have raced with other writers. A new default for all clients would have refused the splits of QGIS.
- **Tests.** In `tests/fields/test_imported_values.py`, those about UUIDs.
- **Cost.** A file that repeats a UUID no longer imports whole without `--allow-duplicates`. A node of 0.6.0 ignores the header.
