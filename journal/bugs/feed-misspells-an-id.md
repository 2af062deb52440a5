# The feed gave `7` as the id of the feature `"7"`

- **Found by:** a reading of the code.
- **How it showed:** After one commit deleted `7` and inserted `"7"`, or in a net feed, a change could have the old spelling beside a feature with the new one.
- **Cause:** Both versions make the same mark, and either one's id was kept.
- **Fix:** A `put` takes its id from its feature. The two spellings are one id, so there is no `deleted`.
- **Tests:** `test_a_change_spells_its_id_as_its_feature_does` in `tests/api/test_api_changes.py`.
- **Cost:** None.
