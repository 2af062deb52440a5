# A backup is versions, not files

**Problem.** One consistent online backup, with open workspaces, must restore onto a cluster of another size.

**Options.** Only the third was built.

1. *Copy each shard's checkpoint files.* Fastest, but checkpoints are taken at different moments and hold prepared
   commits, copies and stubs, and the backup would be tied to the file format and the shard map.
2. *Export and import through the public routes.* Loses ETags and retry keys. Worse, a workspace's base would become the
   import, so every clash that was pending would silently vanish.
3. *Copy versions with their lifetimes.* The snapshot, plus what each open workspace's base and each pinned snapshot can
   see. Workspace rows are rows like any other, so they need no code of their own.

Each version is read at its home, where it is whole and exists once. The trees are ordered by place and not by home, so a
page's position is a place, and its range of homes is separate. When a shard splits under a reader, both halves go on from
the same position. On the way back each shard decides, as it applies the log entry, which versions reside in it and which
become stubs, so a split between proposing and applying does no harm.

**What could have lost data silently.**

- Folding a landed workspace forgot its rows, and closed workspaces were dropped. A workspace that closed during the
  backup would have come back open and empty. Folding now ends the rows instead, and nothing is dropped while a backup
  pin exists. I put each fault back in turn, and the test failed both times.
- A shard's leader may hear that a workspace's pin is gone before it hears of the backup's. So a first pin is made before
  the time is chosen: any catalogue that shows the close also shows the backup.
- Restored history is old at once. A replica with a stale catalogue would see no pin for it and clean it away. The log
  entry carries the catalogue's edition, and a replica that is behind it removes nothing and answers no read. This is
  from reasoning; no test provokes it.

**Measured:** see `docs/operating/backup.md`. Verifying takes as long as copying, because it re-encodes every feature.

## A stub in a backup

One seed in about 300,000 made a backup that restore refused. It held an ended stub of a large feature, at the feature's home, where there should be none. The likely way is a merge: the
home shard had cleaned up that version, since no pin's area touched it, and its neighbour had not yet. A backup picks old versions by time alone, so it took the stub. It now skips ended
stubs, and that seed's restored pins read correctly. A live stub at home would be a loss, so that is still passed on and refused loudly.
