# One fence for each host

Every change to a collection was logged in every shard: 11,967 syncs for a title at 24,600 shards. The hard part of telling hosts instead is a later leader that was not told, or has an old disk.

| Option | Trouble | |
| --- | --- | --- |
| Do not fence titles | A node without the catalogue could no longer tell that its description is old | Not built |
| A file on each host, and a restarted host asks its peers | A wait before serving, and a separate rule for new members | Not built |
| The revision in every message | The number outruns the content, so unrelated fixes could fail while the catalogue is down | Not built |
| One record in the host's log, carried by votes and admissions | Nothing new on the usual path. A shard with a silent member still logs the fence | Chosen |

On nine nodes with 14,080 shards, a new title went from 2,002 ms and 4,226 ms of processor time to 2.0 and 2.9. [wide-reads.md](wide-reads.md) has the conditions.

A script that restarted a node from an old disk without the catalogue got no answer to any search, and so proved nothing. Unit tests of the record replaced it.
