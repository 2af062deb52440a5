# A node that an override had not known of lost its newer copies

- **Found by** an independent tester (a model), on the redesigned override.
- **How it showed.** A node joined while the survivor was down, and was only stopped during the override. When it returned, its copies with 100 more features were erased, and all was well.
- **Cause.** No running node knew of it, so the override could not wait for it. The heir's leap then outranked it.
- **Fix.** The override still cannot wait. [The gate](../one-gate.md) sets those copies aside, and `varde status` names them and exits with 2. The map stays without the commits.
- **Test.** `RecoveryOfThree.KeepsAndNamesTheCopiesOfANodeThatNoSurvivorKnewOf` and `test_copies_set_aside.py`.
- **Cost.** An override that gives up disks first syncs a mark on every disk.
