# Import missed what 0.4.0 had added to an export

- **Found by** an independent tester (a model) of restores.
- **It showed** as a refusal of the whole file after a restore. Without one, a file whose rounds had only added features was refused too.
- **Cause.** 0.4.0's base names such an addition by another hash, which was taken for its id on the map. So it seemed lost or undone.
- **Fix.** Any addition without a client's id that the base has off the map is sought by its content.
- **Test.** `test_what_a_release_has_added_is_found_on_the_map`.
- **Cost.** None measured.
