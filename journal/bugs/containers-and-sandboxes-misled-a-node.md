# A node misjudged its container in three ways

An independent tester (a model) found all three.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| On overlayfs, `/health` waited for every cold read | A refusal of `RWF_NOWAIT` was answered with a read that blocks | Only tmpfs is read at once then | `RefusedCall.ThatTellsWhatIsCachedMakesNoReadWait` |
| A sandbox that refused `io_getevents` aborted the node | Only `io_setup` was tried | The call is tried once, before any direct read | `RefusedCall.ThatWaitsForDirectReadsLetsNoneBegin` |
| A memory limit on a service inside a container was missed | The group's path still had the root of the mount | That is taken off | `test_a_limit_on_a_group_inside_a_container_counts` |

On overlayfs, each block that is only in the page cache now comes by way of another thread, and files get no tables of ids. That cost was not measured.
