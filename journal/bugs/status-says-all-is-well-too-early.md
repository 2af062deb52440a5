# `varde status` said that all was well too early, and did not say what a shard waited for

**Found by** independent testers (models), on the operator's tools and on disks.

**How it showed.** It exited with 0 while the catalogue was on one disk, after a restore while a shard was damaged beyond repair, while a follower was damaged, and with a link cut.
After a reboot beside a dead node, it said of stopped shards only that they lacked a replica.

**Cause.** It counted only the shards' replicas. Its probe used a timestamp that the restore had lost, and took every error but 503 for an answer. Hosts reported only replicas in doubt
as waiting, and without the catalogue nobody was asked for even those.

**Fix.** It counts the catalogue's nodes, probes at `readableFrom`, and takes only 200 and 404 for answers. Hosts also report damaged and cut-off replicas. While the catalogue is down the node asks
every host what waits, and the advice names the missing node and the remedies.

**Tests.** `tests/operations/test_status.py`.

**Cost.** One message of format 3.
