# A workspace's piece kept its road's UUID, and could never land

- **Found by** two independent testers (models).
- **It showed** when a workspace split or copied a road that a colleague had meanwhile deleted or joined away. The new feature kept the road's UUID. After `"mine"` the landing got 422, and no update could mend it. A copy landed with that UUID, and blocked the deletion's revert.
- **Cause.** The holder of a UUID was searched for only on the present map, and not in the workspace's base.
- **Fix.** A UUID that nobody has now is searched for there too.
- **Test.** The cases of `tests/fields/test_open_returns.py` with a workspace. Those of syncs and imports are still open.
- **Cost.** A second search, for a new feature in a workspace that comes with a UUID which the map lacks.
