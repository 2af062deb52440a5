# A failed sync of a new folder's parent was not repeated

- **Found by** an independent tester (a model), by reading. A test confirmed it.
- **Showed as** a write to a backup or an archive that succeeded at its second attempt, although a power cut could still take its folder. A node's own new folder had the same fault.
- **Cause.** A folder that existed was taken for a durable one.
- **Fix.** A new folder is removed again if its parent cannot be synced. Inside a destination, which other nodes share, each write syncs every folder on its way.
- **Rejected.** Always syncing the destination's own parent, which its user may not be allowed to read.
- **Tests.** `NewFolder.*`.
- **Cost.** Up to two more syncs of folders for each object. That was not timed.
