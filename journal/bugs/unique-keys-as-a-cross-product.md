# A unique key of two fields failed a large insert

- **Found by** an independent tester (a model) of searches.
- **It showed** as 503 on every try, for 6,000 addresses among a million.
- **Cause.** Keys were sought as `street IN (...) AND number IN (...)`, which matched most of the collection.
- **Fix.** Where the combinations are many, the search also lists the whole keys, and an index prefers such a list.
- **Test.** `IndexKeys.NarrowAsFarAsTheFieldsAreGiven`. Only the tester's script has the million features.
- **Cost.** Those searches have longer filters, which the commit carries.
