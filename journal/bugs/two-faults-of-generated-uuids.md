# One id in two collections got one UUID, and a record with its own was taken for a repeat

- **Found by** an independent tester (a model), who tried public reports on other products.
- **Causes.** A new UUID was drawn from the request and the feature's id, without its collection. The import's search for repeats left out generated fields, also a UUID that the record brought.
- **Fix.** The collection counts in the first, and a record's own UUID in the second.
- **Tests.** `tests/fields/test_imported_values.py`.
- **Cost.** None was measured.
