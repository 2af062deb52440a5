# A cascade down a long chain got 503 on every try

- **Found by** an independent tester (a model).
- **It showed** when the first of 40,000 features that each refer to the one before was deleted: 503 after 8 s, on an idle node. The guide allowed a million.
- **Cause.** Each link took a search, a look-up, and a walk through all the features that were known so far.
- **Fix.** The known features are indexed by the names that they refer to. After 64 searches by one field, and at each doubling, the cascade tries to read all that refer by it, and gives that up past 1,000 features for each search so far. So it never reads much more than its searches have cost.
- **Test.** `tests/fields/test_long_cascades.py`.
- **Cost.** A chain of 64 links or more may read features that it does not reach. Where over a million refer by one field, a chain past 2,048 links gets 413.
