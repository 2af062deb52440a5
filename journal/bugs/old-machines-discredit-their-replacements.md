# Old machines that booted first discredited their replacements

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** Two nodes had been replaced. After a power cut their old machines booted first. The replacements then counted as lost disks, and the map answered 503 until an override.
- **Cause.** The third node remembered how many batches the old folders had, and each replacement compared that with its own, shorter log.
- **Fix.** What peers remember of a life names its succession, and a disk is not accused by an earlier one. Had the old folder been sound since, the memberships would name its disk, so the replacement's vote would count as lost data anyway.
- **Test.** `Disks.AreNotAccusedOfLackingWhatThoseThatTheyReplacedHave`.
- **Cost.** A field in the pings of replacements.
- **Left.** Copies of one folder share a succession, as does a replacement made before format 3. One that boots first, and has written more batches than the present one, still accuses it. Nothing tells that from a rollback of the present one. `OpenDisks.*` shows it.
