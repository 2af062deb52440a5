# Text such as `3E501` in a mixed column failed the import of an export

- **Found by** an independent tester (a model) of exports. It was a regression of the fix for `7.10`, and no release has it.
- **It showed** as "Out of range float values are not JSON compliant", which named no feature. Nothing was stored.
- **Cause.** Python reads that text as infinity, and spelling the number back raised an error.
- **Fix.** A cell is a value only if the map can hold all of it. So an overflow, an integer beyond 64 bits, half a surrogate pair and nesting beyond 64 levels stay text, also inside a list. Those had been refused one by one.
- **Tests.** `test_text_like_json_that_the_map_cannot_hold_stays_text`, and the seeded `test_a_cell_is_a_value_exactly_if_the_map_can_hold_all_its_parts`.
- **Cost.** One more walk over each list or object in such a column.
- **Not changed.** A column that is declared as JSON, as in a checkout, still refuses such an entry by name, and takes it in quotes. There a program may spell an untouched `1e20` in full, which must not become text.
