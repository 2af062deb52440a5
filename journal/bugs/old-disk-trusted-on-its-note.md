# A disk that was known to be old was trusted on its note

- **Found by** an independent tester (a model), on disks.
- **How it showed.** A machine reverted with its shared memory lost ten commits, although a peer had accused it.
- **Cause.** An accusation renamed the disk, but left the series of lives unbroken.
- **Fix.** A new name for the disk breaks the series.
- **Test.** `RestartRule.ADiskThatAPeerKnowsToBeOldIsNotTrustedOnItsNote`.
- **Cost.** None known.
- **What failed, or is left.** If no running peer saw the later life, nothing can tell.
