# `trust-disk` could not reach a replacement

- **Found by** the test for [a replaced machine](old-machine-stops-its-replacement.md), with two threads a node.
- **How it showed.** Two of three nodes were replaced at new addresses. `trust-disk` for them, through the survivor, then got 504 whenever its second thread took the request.
- **Cause.** Each thread keeps its own addresses, from hellos and the catalogue. The catalogue was down, and a newcomer calls only a node's first thread.
- **Fix.** A thread that is greeted from a new address tells the others. And the end of a link to the old address no longer sends a thread back to that address.
- **Tests.** `PeerNetwork.EveryLaneLearnsWhereAPeerHasMoved`; `test_nodes_that_an_override_gave_up_are_stopped_by_their_replacements`.
- **Cost.** None.
