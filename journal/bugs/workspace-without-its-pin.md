# After an override, a workspace without its pin blocked backups

- **Found by** a review by a model.
- **How it showed.** The survivor had missed a workspace's end. It was open again without a base, and every backup got 409 until someone discarded it.
- **Cause.** The record came back, and the catalogue had released the pin. Until clean-up passed the base, the workspace also seemed usable, and then lost its rows.
- **Fix.** After a mending, the catalogue's leader pins every such workspace again, and discards one whose base is gone. It also closes one that some shard has landed: its commit was lost only at its record, and a second commit would tear its features' copies.
- **Test.** `RecoveryOfThree.AWorkspaceThatReturnsWithoutItsBaseIsDiscardedAgain` and `*ItsPinKeepsItsEdits`, and `Override.ClosesAWorkspaceThatIsInTheMapAgain`.
- **Cost.** It takes up to 30 s. One listing of the workspaces, and a question to every shard, for each new leader of a catalogue that has had an override.
- **Not built.** Leaving it out of the backup: the audit rightly demands a base for every record.
