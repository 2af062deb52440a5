# Silence was taken for agreement

**Found by** an independent tester (a model), in the part relays. The last row came from reading the other steps that ask hosts.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With all disks stalled, `requireApproval` was acknowledged, and direct writes passed | The list of hosts that had the fence was empty, which meant all | Every shard must then log the fence | `UnheardFence.*` |
| A wide search lacked an acknowledged commit | A node that the asker did not know was noticed only if it had the highest id | Each host compares a hash of the asker's list with its own | `AskingHosts.*` |
| A cut-off node answered 403 for an approval that had been lifted | A failed refresh was ignored | It answers 503 | `UnheardApproval.*` |
| An index was `ready` while a shard did not answer | Only the hosts that answered were counted | It is `building` | `Unheard.AnIndexIsNotReadyWhileAShardsLeaderIsSilent` |

The first test at first passed without its fix: the two nodes that it cut off were also the majority of other shards, which held up the change anyway. It now picks two that are not, and has the leaders log ceilings first.

**Cost.** Until format 5, and while hosts differ on who the hosts are, a wide search takes its time from a canvass. While the catalogue is down, a write that needs approval gets 503 in place of 403.
