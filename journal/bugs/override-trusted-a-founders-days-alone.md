# An override put a founder's damaged copy over two sound ones

- **Found by** an independent tester (a model), on the fixes for disks.
- **How it showed.** After a bad block in the founder's log, `trust-disk`, which `varde status` suggested, emptied the map.
- **Cause.** The log fell back to a base whose only voter was the founder. Once trusted, it elected itself.
- **Fix.** The override passes over an only voter that another node has told of a later membership. Status advises against it for a damaged disk.
- **Test.** `test_an_override_does_not_put_a_founders_days_alone_over_its_peers`, with an old image for the same state.
- **Cost.** If that copy is the last, the other nodes must be stopped for the override. One that is given before any peer has answered is still obeyed.
