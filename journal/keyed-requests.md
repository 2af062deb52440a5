# Where a keyed request's result is kept

A try that a client has given up may run at any later time, so a record of "done" is of use only if it is written in the same step as the change.
Hence there are two places, and `src/api/write/keys.cc` chooses by route.

| Request | Record | Same step |
| --- | --- | --- |
| Collections, pins, accounts, settings, drain, removal | `CatalogView::requests`, from format 3 | The log entry carries the record beside the command, and is refused if there is one |
| Sharing, approval, withdrawal, dependencies, rebase, discarding | A retry row beside the workspace's record | It is inserted by the change's commit |
| A write of features, whatever becomes of it | A retry row at its first feature | It is inserted by the write's commit |

A refusal, or a success that changed nothing, takes the record's place before it is told. Each request to the catalogue sends one command, which is
why a `PATCH` of a collection became one compare-and-set.

Considered and dropped, without building them:
- One retry row in a shard for every route, written before and after the work. It cannot stop a try that pauses between the two, and an operator's
  drain, revocation or release of a pin would then need a shard that may be the very thing that is down or full.
- Giving all tries the same catalogue ticket. Tickets live for the recent window only, and backups do not have them.

## Older records go to shards

Every host caches the catalogue, which at first kept only the newest 10,000 records of a kind, and so broke the promise. Now its leader writes the older ones as retry rows, and then has them dropped.
A mark in the catalogue says that a kind has stored records, so nobody asks a shard before then. The catalogue stays the only judge between tries: a try names the edition in which it found
no record, and is refused if a later record of its kind has been stored. A write of 0.3.0 looks in a shard only if its collection's name, hashed to one of 1,024 topics, has a mark.

- *Keeping a short hash of each dropped record.* It cannot give the first answer, and a thousand devices that renew a pin each minute would still need 80 MB on every host.
- *Refusing when the catalogue is full.* That makes ordinary use fail for a week. It remains only for the time that shards take no rows.

## A write's record is named by the bytes sent

Up to 0.3.0 it was named and placed by the parsed request, which depends on the collection's kind of ids and CRS. So a repeat was parsed again as each deleted predecessor would have,
and 404s, writes that did not fit and converted writes each had another kind of record. Each gap between these was a bug.

Now the name is a hash of the key, the user, the body and the headers that change its meaning. The one row holds the commit or any refusal. The open question was its place.

| Place | A keyed fix from our clients | From any other client | Built |
| --- | --- | --- | --- |
| A hash of the key | 2 shards | 2 shards | No |
| A place that the client writes into its key, or else the hash | 1 | 2, and four clients change | No |
| The first write as it was sent: the home of its id, or its first vertex | 1 | 1 | Yes |

Neither an id's home nor an unconverted vertex needs the collection, which we had overlooked. An insert whose geometry is converted still costs a second shard, as in 0.3.0.
`KeyRecords.*` counts the rows and checks their places.

A repeat after its collection's deletion must still give the first ids. Storing them would cost an import 8 bytes or more for each feature, and a 410 would break a documented promise.
So the record's time picks the tombstone, and the body is read once more by that.

**What could not go yet.** Records of 0.3.0 live for a week, its nodes make them during an upgrade, and its backups can come at any time. `src/api/write/old_keys.cc` therefore keeps that whole protocol,
with its search through predecessors, and runs only until `retrySeconds` after the upgrade or restore. In that time a write has both records. A new cluster never runs it.
Only looking for old records, without making them, does not work: an old refusal that was never told would then be told, and bind no successor.

A wrong guess: we first let a successor repeat every refusal of its predecessor. A resumed import relies on the 410 to learn that its collection was made anew, and its test failed.

## Restores

A cluster that was still empty could refuse a repeat, and that record then hid the backup's. Now the backup's record replaces it. A backup of 0.2.0 does not say how its deleted collections read requests,
so no design can find those records: `varde restore` refuses it while they live, unless the operator accepts that.

## Costs

A keyed request makes one more round trip before its work, and one more commit if it is refused. A new token is derived from a stored salt, the key and
the sender's `Authorization`, so that a repeat can show it again although it is stored nowhere.
