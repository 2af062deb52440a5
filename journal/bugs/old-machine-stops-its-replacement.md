# An old machine stopped its sound replacement

- **Found by** an independent tester (a model), on the operator's tools, while checking the fix for [a hung node that wakes](hung-node-cannot-be-replaced.md).
- **How it showed.** After `--replace`, the old machine booted. The replacement marked itself diverged and exited. After an override, two that woke did the same, and the whole map answered 503.
- **Cause.** That fix had a process stop when the catalogue listed its node at another address, and the catalogue took the address of whoever started last. Peers, too, gave their link to the last caller.
- **Fix.** That guard is gone. `--replace` stores the cluster's clock in the folder as its succession, and each hello names it. A peer that is linked to a later succession turns the caller away,
  before any message, and so without a catalogue. Among copies of one folder, the listed one stays if it [still answers](stale-copy-stops-the-listed-node.md). A replacement calls its predecessor's address four times a second,
  since old nodes may know only each other. The loser exits at once and leaves no mark, so an operator can go back to it by stopping the other.
- **Tests.** `test_a_replaced_machine_that_boots_stops_unless_its_replacement_has`, `test_nodes_that_an_override_gave_up_are_stopped_by_their_replacements`,
  `test_the_folder_that_a_node_has_moved_from_does_not_stop_it`; `PeerNetwork.ASuccessor*` and `ATwin*`.
- **Cost.** Two fields in the hello, one in the identity file, and `clock` in `GET /cluster`. A replacement keeps calling an address.
- **What failed.** The succession was first the catalogue's edition. A tester replaced a node again through a survivor that had been down, whose edition was older, and the earlier replacement stopped the later.
  `test_a_replacement_through_a_node_that_was_down_outranks_the_last` shows that. With the clock it also takes a clock that was wrong by more than the time between the two.
- **Left.** A replacement made before format 3 counts as a copy. A majority that an override gave up, and that wakes or restarts without a reboot, is a working group until a call reaches it.
  It has no way to know: to it, the third node has merely died. `test_nodes_that_an_override_gave_up_return_while_nobody_reaches_them` is the expected failure.
