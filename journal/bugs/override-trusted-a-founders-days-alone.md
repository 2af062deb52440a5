# An override put a founder's damaged copy over two sound ones

- **Found by** an independent tester (a model), on the fixes for disks.
- **How it showed.** After a bad block in the founder's log, `trust-disk`, which `varde status` suggested, emptied the map.
- **Cause.** The log fell back to a base whose only voter was the founder. Once trusted, it elected itself.
- **Fix.** The override passes over an only voter that another node has told of a later membership. Status advises against it for a damaged disk.
- **Test.** `test_an_override_does_not_put_a_founders_days_alone_over_its_peers`, with an old image for the same state.
- **Cost.** If that copy is the last, the other nodes must be stopped for the override. One that is given before any peer has answered is still obeyed.

**Since then** the override waits out the first two seconds, and is refused with 409 if the cache, the mark or a peer shows the growth, until every node has answered that it lacks a later copy. A copy that was trusted
in ignorance diverges when it meets one. `NarrowDisksOfAFounder.*` shows five orders. Until then it serves the old map: a sound node beside a dead one has the same disk and needs the same override. That is an expected failure in `test_open_old_disks.py`.
