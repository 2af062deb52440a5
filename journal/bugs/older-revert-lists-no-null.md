# A revert from before format 3 landed a null that it had not listed

- **Found by** the simulator, in the upgrade seed 80,734 at `28b494c`.
- **It showed** as a commit whose receipt had seen a null in a field that, by the checker's model, was absent.
- **Cause.** The reads and the commit were right. A commit had removed a null, and its revert was opened at format 2 and landed. Its listing was empty, since only format 3 marks a revert's edits, and other writes that
  only respell are left out. The checker excused that listing, but then took it for what the revert wrote, so its model lacked the null. 0.2.0 listed every write whose bytes differ.
- **Fix.** A workspace with writes from before format 3 lists those that only respell too. The checker's excuse is gone.
- **Test.** `Upgrade.AnOlderRevertListsANullThatItBringsBack`.
- **Cost.** An edited export in such a workspace has a long listing, as it had in 0.2.0.
