# The first shard of the map or of the ids could not be given up

- **Found by** the list of known bugs.
- **How it showed.** No disk had that shard after an override. `varde status` offered nothing, the mending waited for it, and every overruled shard stayed at 503.
- **Cause.** Lost keys went to the shard before them. These two have none: one begins at zero, and no shard may span the map and the ids.
- **Fix.** The shards watch each other in a ring. The last of the map or of the ids asks for the same proof and the same acceptance, and then forks an empty child for those keys.
- **Not chosen.** Letting the next shard grow downwards. Votes and routes rest on a shard's first key never changing.
- **Tests.** `Override.LetsTheFirstShardsBeGivenUp` and `AnyTeam.*`.
- **Cost.** A field of format 5 in the command that splits.
- **Left.** A catalogue that was lost whole still needs a backup.
