# Lowering `replicas` during an upgrade let one old disk erase commits

- **Found by** the model of the sealed stop, and shown on real processes by an independent tester (a model), on the design.
- **How it showed.** Only the leader had the entry that took three voters to two. The other two confirmed five commits, and one of them came back from an image. It elected the old leader "unanimously".
- **Cause.** Such a step is joint only from format 4. Before that, the leader's log no longer named the one voter that had the commits.
- **Fix.** A voter whose removal leaves an even number first becomes a learner. A unanimous election already asks those, and one that has not heard of its demotion refuses a shorter log. This needs no new format.
- **Test.** `Core.AVoterThatIsLeavingKeepsACommitThatTheOneThatStaysHasForgotten`, which also plays the loss with joint steps. That fix had only been argued.
- **Cost.** One more entry for such a step.
- **Not chosen.** Refusing the step until the upgrade has ended could keep an old node from being drained, and so the upgrade from ending.
- **Left.** A leader that still runs 0.3.0 takes the old step, so [the setting is refused](replicas-lowered-under-an-old-leader.md).
