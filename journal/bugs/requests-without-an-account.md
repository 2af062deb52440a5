# Legal requests took many times `--memory`

- **Found by** independent testers (models), who strained the limits.
- **It showed,** with `--memory 128MB` and four threads, as 1,258 MB for 60 bodies of 3.8 MB, 931 MB for ten syncs of 100,000 edits, and 697 MB for 24 one-line changes to features of 8 MB.
- **Cause.** Only some routes reserved, each above a threshold of its own, and none for the features that it fetched. Each thread could pass its share twice over.
- **Fix.** [One account](../one-account-of-memory.md) for each request, and one budget for the node.
- **Tests.** `tests/api/test_memory_account.py`, `test_every_route_at_its_limits` and `MemoryAccountTest.*`.
- **Cost.** With little memory, large requests take turns, and may get 429 where they once ran side by side.
