# Comparing copies of the catalogue

Replicas and caches all run the catalogue's commands, and were taken to be equal if they had run as many. [One lost member](bugs/catalogue-loses-a-proposals-description.md) made them differ for good, unseen.
The options below were weighed by argument, and only the chosen ones were built.

## Noticing

| Option | For and against |
| --- | --- |
| Hash the whole state now and then | It sees every difference, but late, and costs every host a walk of up to 256 MiB |
| Hash the whole state once, on reaching format 5, and then chain each command onto that. **Chosen** | It sees what earlier releases left, and any skipped or extra command, with the next message. A member that a stored form loses shows only once a command's outcome differs, so a property test guards the forms, and the simulator compares whole contents |

Updates and log entries carry the sender's edition and digest.

## Mending

A cache is replaced from the leader. Putting an older edition in its place would have been simplest, but shards' fences, session tokens and half a dozen derived caches rely on numbers that never fall or repeat.
So the host first has the catalogue *disown* the copy, which makes the revision leap and ends cached rights, and takes only an edition beyond its own.

A replica that differs tells its leader. Rebuilding it like a damaged shard was rejected: the leader may be the one that is wrong, and two such followers would take its majority away.
Instead the replica that has had the most changes of collections takes the lead, and logs its whole state with the command that follows an override. Doing that at every upgrade would have needed no comparison,
but would put up to 256 MiB in one entry of a healthy cluster's log.
