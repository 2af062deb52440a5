# Old disks that restarted twice escaped their accuser

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** Ten commits vanished, although the third node had kept running.
- **Cause.** The accusation was of an earlier run, and passed for a loss long repaired. The peer also replaced its memory with a life that had never heard it.
- **Fix.** A disk keeps the ends of its runs until all its replicas have been sound. From format 3 a ping also carries the earlier life that nobody has heard of.
- **Test.** `Disks.ThatAreOldAreStillFoundOutAfterASecondRestart`.
- **Cost.** None known.
- **What failed, or is left.** The first half alone passed its test and failed the tester's script, where the paused peer read the first start's pings from its sockets.
