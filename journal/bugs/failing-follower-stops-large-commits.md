# One follower's failing disk stopped every large commit

- **Found by** an independent tester (a model), on replicas.
- **How it showed.** Once the follower lacked 16 MB, each commit of over 64 KB got 429, until that node was killed.
- **Cause.** A bulk load waits for its slowest follower. This one answered pings and took entries into memory, so it counted as slow and not as gone.
- **Fix.** The load waits for no follower that reports a bad disk, nor for one that has [refused entries](full-follower-floods-the-network.md) for about a second.
- **Test.** `BadDisk.OfOneFollowerStopsNoLargeCommand`.
- **Cost.** That follower may need a snapshot afterwards.
