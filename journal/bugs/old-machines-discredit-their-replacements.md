# Old machines that booted first discredited their replacements

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** Two nodes had been replaced. After a power cut their old machines booted first. The replacements then counted as lost disks, and the map answered 503 until an override.
- **Cause.** The third node remembered how many batches the old folders had, and each replacement compared that with its own, shorter log.
- **Fix.** What peers remember of a life names its succession, and a disk is not accused by an earlier one. Had the old folder been sound since, the memberships would name its disk, so the replacement's vote would count as lost data anyway.
- **Test.** `Disks.AreNotAccusedOfLackingWhatThoseThatTheyReplacedHave`.
- **Cost.** A field in the pings of replacements.
- **Copies of one folder** share a succession. A stale one that booted first, and wrote more batches than the present one had, accused it too. But a life in which no replica has been sound has promised nothing,
  so it now tells only the batches that it started with. Test: `Disks.AreNotAccusedOfLackingWhatTheirStaleCopiesWroteInDoubt`.
- **Left.** A stale folder that already starts with more: one that was replaced before format 3, or that outgrew the present one in an earlier boot. `OpenDisks.*` shows it. Telling no batches at all would end that,
  but one reboot in doubt would then wipe a peer's memory of a real disk, which is what exposes a later rollback.
