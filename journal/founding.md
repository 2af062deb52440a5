# Founding a cluster once

**Problem.** The first machine had `--found` in its options, which acts whenever the data folder is empty. When its
disk was replaced, it founded a second, empty cluster at the old address. Clients there saw no map, their writes went
to the wrong cluster, and `varde status` said that all was well.

| Option | Verdict |
| --- | --- |
| Tell the operator to remove `--found` after the first start | Forgetting it costs nothing until the day a disk dies |
| Try `--join` first, and found if nobody answers | An outage or a partition then looks like a new cluster |
| Keep the intent on the disk: `varde init` leaves a mark that the first start uses up | Built. It is lost with the disk, so every machine can have the same options |

`--found` stays for scripts and tests, whose disks do not outlive them.

It first listened for two seconds and looked for a mark outside the folder. A founder whose whole machine was replaced behind a partition had neither, and founded
a second cluster. Nothing on that machine can tell, so `--found` is now refused unless both sockets and the advertised address are loopback ones. Such a cluster
has no second machine to outlive the first. Deleting the option would have been as safe, but breaks every local script.
