# Losing one node stalled a shard whose other replicas had lost nothing

- **Found by** the list of known bugs, and by `--destroy` once it overruled only nodes that had rebooted: 2 of 631 seeds.
- **How it showed.** A child of a split had one sound replica, and a blank one that stayed in doubt.
- **Cause.** The blank one's host had restarted, and a barrier in the parent then made the fork look older than the doubt, though the note held. Or the parent had merged away, and nobody could name its forks.
- **Fix.** A barrier keeps the parent's freshness if the note holds. News of forks waits until it can be used. A dissolved group's tombstone keeps its forks, and a leftover replica inquires before it goes.
- **Test.** `Forks.ThatANodeMissedGoOnThoughItsProcessHasRestarted` and `...ThoughTheirParentIsDissolved`; `--destroy`.
- **Cost.** A few bytes in those tombstones for each fork.
- **Three more ways** showed in 6 of some 2,400 further seeds. A leader that removed a lagging member did not name its forks. A host that had copied the child before it applied the fork left it in doubt. And news of a fork
  stopped at a child whose doubt a barrier had just ended, short of the grandchild. Tests: `Forks.ThatANodeMissedGoOnThoughTheParentHasLeftIt`, `...ReachesAfterItHasCopiedTheChildGoOn` and `...ThoughABarrierHasEndedOneDoubt`.
- **Left.** A rule that covers all: the fork's entry could name each member's run, which would prove the child younger than that run. It was not tried. A host that restarts between hearing of the fork and copying the child waits as after a reboot.
  Of seeds 1 to 9,000 with `--destroy`, 3260, 5406 and 6531 stall that way. In 6963 a restarted host with an outdated membership does not use its note, since it does not know the voter that is absent.
  `trust-disk` on that host ends such a wait, and loses nothing.
