# A new sign landed on the wrong piece of a split road

- **Found by** an independent tester (a model), whose random editors met it more often than any other silent fault.
- **It showed** when one editor put up a sign while another split its road. Both landed, in either order, and the sign referred to the piece that it did not stand by. So it did when two roads swapped their keys.
- **Cause.** A reference was checked only for whether some feature had the name now.
- **Fix.** `Oversights` holds a new reference against its target's pedigree and key, and a split against the referrers that are newer than its writer's map. Both become premises, so of two that race one sees the other. A workspace notes the base on which each reference and shape was decided, so no rebase waives the check.
- **Test.** `tests/fields/test_unseen.py`, from `test_a_files_split_asks_about_a_new_sign` on.
- **Cost.** A split of a target searches each collection that refers to it, and a new reference reads its target twice more, if the writer tells what they have seen. Each such edit in a workspace takes about 15 bytes more, in format 7.
- **What failed.** The first try dated its premises by the time of a guessed read, which stands for "the latest", and a shard stopped on that. A tester then found that to reshape the road after a rebase waived the check.
