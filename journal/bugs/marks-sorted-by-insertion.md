# One text with many combining marks froze each leader in turn

- **Found by** an independent tester (a model), who strained the limits.
- **It showed** as a cluster without a majority, also after a restart, once a name with a million pairs of accents was in an indexed field. A filter with 85,000 times U+0F73
  stopped a leader for 8 s, and `ACCENTI` over the stored name took the workers.
- **Cause.** ICU's normalizer sorts a run of marks by insertion. Index keys gave it whole values, on the loop.
- **Fix.** Characters are taken apart one at a time, the marks that stay are sorted by `stable_sort`, and ICU composes only a text that is in order. Keys come from a table
  of characters, and read no further than 1 MiB of the result, which no filter reaches. Shorter keys are the same as before, so stored features and older nodes need nothing.
  A filter's size now counts its texts, so the keys of a long one are made once.
- **Tests.** `tests/api/test_long_marks.py` and `LongMarks.*`, which also compares with ICU over whole texts.
- **Cost.** The table takes up to 7 MB, as scripts are met. A key is still made on the loop, in one pass over a value of [up to 64 KB](costly-values-on-the-loop.md).
- **Rejected.** Refusing such texts: clusters hold them already. Keys from only a value's first bytes: they would differ between releases during an upgrade.
