# A restart beside a full third disk stopped the shard

- **Found by** an independent tester (a model), on disks.
- **How it showed.** Writes failed until the third node was killed.
- **Cause.** The barrier needed the third, which answered pings and so was not absent.
- **Fix.** The note is used after a second in any case. Without a note, the leader resigns after 2 s for a unanimous election.
- **Test.** `FullDisk.OfAThirdDoesNotKeepASecondFromRejoining`.
- **Cost.** Such a restart stops writes for 1 s, or longer after a reboot.
