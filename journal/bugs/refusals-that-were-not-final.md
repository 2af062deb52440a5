# Some refusals of keyed writes were not recorded, or not found

- **Found by:** a review of every refusal that rests on state, and an independent tester (a model), in the part record.
- **How it showed:** The repeat of a write was applied after: a 422 or 400 for the collection's kind of ids or CRS; a 404 while the name was free, if the successor was of another kind; a 410 in a workspace, once that had rebased. A committed transaction applied twice if two of its collections had been made anew, one before it and one after.
- **Cause:** A write's record is named by the request as its collections read it. A request that could not be read left none, and the search for an earlier reading changed all the collections' dialects at once.
- **Fix:** A write that does not fit is recorded under the request as it was sent, and under the collection's fence, so before any successor exists. A refusal for a free name is also kept in the catalogue. The 410 is recorded like other refusals. The search goes back through the deletions in their order, and so meets every combination that there has been. Requests to the catalogue and about workspaces also record a 400.
- **Tests:** The four `test_a_write_*` of `tests/api/test_repeats.py` that make a collection anew.
- **Cost:** Those refusals take a commit or a command of the catalogue, and are 503 without it. For a week after a collection changes its kind, a keyed write that its predecessor would have refused also reads a shard off the map. At first every keyed write to it did, which an independent tester (a model) found.
