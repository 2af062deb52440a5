# A sync gave a new row's NULL the default

- **Found by** an independent tester (a model).
- **It showed** as a manhole of unknown level being stored with the level 0, although the field's type lists `"null"`.
- **Cause.** A checkout sends an empty cell as an absent field, and an absent field gets its default.
- **Fix.** The header `Varde-Empty` names the columns that new rows leave empty. The server puts null in those whose default allows it. A field without a column still gets its default.
- **What was rejected.** Nulls for all empty cells would swell every feature of a wide table. The schema as the file last saw it may be out of date. A new member of the body would be refused by 0.6.0.
- **What failed.** The first fix put the nulls in as the sync read its edits. Its host's catalogue could be older than the one that the commit went by, so the test failed now and then. They now go in where the defaults do.
- **Test.** `test_a_new_rows_null_stays_null_where_the_field_may_be`.
- **Cost.** Up to 2 KB for a sync with new rows. If their names take more, one more request learns which have defaults.
