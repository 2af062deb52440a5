# A cluster of one waited for a removed node after a reboot

- **Found by** independent testers (models), in the last check of the fixes.
- **How it showed.** 503 until `--join` was taken out. That named a removed node which had never held a replica, or named it as `localhost` where the node had said `127.0.0.1`.
- **Cause.** A disk that had met no other node was taken for an image of its days alone, though its catalogue had the removal. And URLs were compared as text.
- **Fix.** The catalogue's word is enough, and URLs are compared by the address that they lead to.
- **Test.** `test_a_founder_does_not_wait_for_a_removed_node_that_held_nothing`, `test_a_cluster_that_has_shrunk_to_a_joiner_returns_after_a_reboot`.
- **Cost.** Such a node looks up those names when it starts.
- **Left.** If `--join` leads to an address that no removed node had, it waits: that may be a node that joined after an image of this disk was taken.
