# Former members revived a shard from old images

- **Found by** the list of known bugs; an independent tester (a model), on disks, showed it on real processes.
- **How it showed.** Three drained nodes elected each other within milliseconds, and all that they acknowledged was lost.
- **Cause.** Their images knew no present node, and only the founder was called, too late.
- **Fix.** The catalogue's leader calls every silent node. A replica that the note does not speak for listens for 2 s before it stands or votes. A revived leader that is shown a later membership by an outsider, and is still confirmed, stops its node.
- **Test.** `NarrowDisksOfFormerMembers.*`; the seeds now roll back all drained nodes at once.
- **Cost.** After a reboot of all of a shard's nodes, it returns 2 s later.
- **What failed, or is left.** Asking all known nodes is not enough, since the old three know only each other. Nodes that were removed are never called, and behind a partition nobody is heard: their disks and messages are those of a power cut.

**Removed nodes** are now called too. From format 3 the catalogue keeps the last addresses of 256, and its leader sends 32 of them a hello twice a second that says they are barred. They exit while they
still listen. `test_removed_nodes_that_return_from_images_are_stopped` shows it. It costs those connection attempts for good. Those that nobody reaches remain an expected failure, by the argument above.
