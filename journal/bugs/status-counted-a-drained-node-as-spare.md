# `varde status` advised a removal that was refused

- **Found by** an independent tester (a model) of the operator's tools, as a lead.
- **Showed as** the advice to remove a dead node of four, one of which was drained. The removal got "too few nodes would be left".
- **Cause.** The advice counted all nodes, and the catalogue only those that are not draining.
- **Fix.** The advice counts as the catalogue does. A dead node that is itself draining can always be spared.
- **Test.** `test_a_drained_node_is_no_spare_one`.
- **Cost.** None.
