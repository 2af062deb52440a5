# A restore revived revoked certificates

**Found by** the project, which listed it as a limit.

**How it showed.** A stolen key that had been replaced could join the restored cluster, if that had the same authority.

**Cause.** Backups did not list revocations.

**Fix.** From format 5 they do, and the restore's last step installs them. An archive gives the list of its newest readable catalogue too, since going back in time must not undo a revocation.
A member that shows one refuses the restore, at its start and again at its finish. Otherwise the finish would expel a node that holds data.

**Test.** `tests/backup/test_revoked_certificates.py`.

**Cost.** A backup cannot know of later revocations, and those of earlier releases list none. The new cluster does not bar them until the restore finishes.
