# A sync's clash showed its features at two moments

- **Found by** the simulator, in about 1 of 600 seeds with pieces, once its syncs gave answers.
- **It showed** as a clash that listed a road as deleted, and its pieces too, although a revert had brought the road back in between. `"mine"` then doubled the road.
- **Cause.** The edited features were read first, and their pieces were traced at a later time.
- **Fix.** After tracing, the sync reads the edited members of each family again, and starts over if one has changed.
- **Test.** The simulator's seeds with `--pieces`.
- **Cost.** One more read for a sync that meets a split or a join.
