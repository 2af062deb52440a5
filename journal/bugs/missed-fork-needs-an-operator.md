# Losing one node stalled a shard whose other replicas had lost nothing

- **Found by** the list of known bugs, and by `--destroy` once it overruled only nodes that had rebooted: 2 of 631 seeds.
- **How it showed.** A child of a split had one sound replica, and a blank one that stayed in doubt.
- **Cause.** The blank one's host had restarted, and a barrier in the parent then made the fork look older than the doubt, though the note held. Or the parent had merged away, and nobody could name its forks.
- **Fix.** A barrier keeps the parent's freshness if the note holds. News of forks waits until it can be used. A dissolved group's tombstone keeps its forks, and a leftover replica inquires before it goes.
- **Test.** `Forks.ThatANodeMissedGoOnThoughItsProcessHasRestarted` and `...ThoughTheirParentIsDissolved`; `--destroy`.
- **Cost.** A few bytes in those tombstones for each fork.
- **Three more ways** showed in 6 of some 2,400 further seeds. A leader that removed a lagging member did not name its forks. A host that had copied the child before it applied the fork left it in doubt. And news of a fork
  stopped at a child whose doubt a barrier had just ended, short of the grandchild. Tests: `Forks.ThatANodeMissedGoOnThoughTheParentHasLeftIt`, `...ReachesAfterItHasCopiedTheChildGoOn` and `...ThoughABarrierHasEndedOneDoubt`.
- **A restart before the copy.** Of seeds 1 to 9,000 with `--destroy`, 3260, 5406 and 6531 stalled since a blank child's soundness was never recovered, nor then that of its descendants. Its ballot now names its parent's voters as
  sponsors, and is kept. After a restart the note speaks for it as for any replica, once a majority of the sponsors has spoken. It costs a field in format 3, and a record for each such child until it has a state or the machine reboots.
  Tests: `Forks.ThatANodeHasHeardOf*`, and `Forks.DoNotVouchAgainForAChildThatARolledBackDiskHasAsBlank` for safety.
- **A restart that missed a promotion.** In 6963 a host with an outdated membership never used its note, since it did not know the voter that was absent. It now does, once a majority of the present voters has spoken too.
  Test: `MissedPromotion.DoesNotKeepARestartedVoterFromUsingItsNote`.
- **Left.** Before an upgrade from 0.2.0 has ended, no sponsors are written, since that release must still read the log. So 6531 still stalls, and `OpenForks.*` shows it. Taking the sponsors from the catalogue would need no field, but would
  trust the soundness in 0.2.0's blank ballots. That release never reads it back, so nothing shows that it is kept true. `trust-disk` on the restarted host ends the wait, and loses nothing.
  Of seeds 1 to 6,000 after these fixes, 4052 stalled that way too. Its node 3 was told of two children, stopped before it had copied them, and only then was upgraded. So of three voters one was destroyed, and one had nothing on its disk
  to show that it had promised nothing. That is no sound majority. `varde status` names the missing node, and the nodes for `trust-disk`.
  Of the 783 seeds up to 3,000 that `--destroy` played after the next fix, only 1216 stalled, in the same way.
- **A barrier before the note.** In 5777 a barrier ended a parent's doubt 2 ms after a restart. Voters that it had only just learned of had not spoken, so the note did not hold, and the barrier used up the parent's freshness.
  The child that it forked next stayed in doubt. A replica that the note covers now lets no barrier count until the note holds, or 600 ms have passed. That only puts off the end of a doubt.
  Test: `Forks.ThatARestartedProcessMissedAreVouchedForThoughAVoterIsSlowToSpeak`. The seed fails at `d1fc049`, and passes there if that one restart waits. It costs a restarted process up to 600 ms in doubt, if a voter is silent and the others have a majority without both.
  Waiting until a silent voter counts as absent would save those children too, but the note would then end doubts that a barrier ends now.
