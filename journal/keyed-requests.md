# Where a keyed request's result is kept

A try that a client has given up may run at any later time, so a record of "done" is of use only if it is written in the same step as the change.
Hence there are two places, and `src/api/keys.cc` chooses by route.

| Request | Record | Same step |
| --- | --- | --- |
| Collections, pins, accounts, settings, drain, removal | `CatalogView::requests`, from format 3 | The log entry carries the record beside the command, and is refused if there is one |
| Sharing, approval, withdrawal, dependencies, rebase, discarding | A retry row beside the workspace's record | It is inserted by the change's commit |
| A write whose collection does not exist | The catalogue, on condition that the collection is still absent | Whoever sees the collection sees the refusal too |

A refusal, or a success that changed nothing, takes the record's place before it is told. Each request to the catalogue sends one command, which is
why a `PATCH` of a collection became one compare-and-set.

Considered and dropped, without building them:
- One retry row in a shard for every route, written before and after the work. It cannot stop a try that pauses between the two, and an operator's
  drain, revocation or release of a pin would then need a shard that may be the very thing that is down or full.
- Giving all tries the same catalogue ticket. Tickets live for the recent window only, and backups do not have them.

## Older records go to shards

Every host caches the catalogue, which at first kept only the newest 10,000 records of a kind, and so broke the promise. Now its leader writes the older ones as retry rows, and then has them dropped.
A mark in the catalogue says that a kind has stored records, so nobody asks a shard before then. The catalogue stays the only judge between tries: a try names the edition in which it found
no record, and is refused if a later record of its kind has been stored. A write looks in a shard only if its collection's name, hashed to one of 1,024 topics, has a mark.

- *Keeping a short hash of each dropped record.* It cannot give the first answer, and a thousand devices that renew a pin each minute would still need 80 MB on every host.
- *Refusing when the catalogue is full.* That makes ordinary use fail for a week. It remains only for the time that shards take no rows.

## Costs

A keyed request makes one more round trip before its work, and one more commit if it is refused. A new token is derived from a stored salt, the key and
the sender's `Authorization`, so that a repeat can show it again although it is stored nowhere.
