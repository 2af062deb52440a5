# `--replace` through a node that was cut off stopped a running member

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** The newcomer was accepted and stopped its predecessor, which cost the serving side its majority.
- **Cause.** It believed one node, which takes all that it cannot reach for dead.
- **Fix.** If that node has no word from the catalogue, the newcomer asks at the predecessor's own URL too.
- **Test.** `test_a_running_node_is_not_replaced_on_the_word_of_one_that_is_cut_off`.
- **Cost.** Up to two seconds for a replacement while the catalogue is down.
