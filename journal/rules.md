# Rules, deletion, and the fence beneath both

## The fence

Hosts cache the catalogue and go on without it, so a host may plan a write under a definition that has ended. Only the last of these was built.

| Design | Against |
| --- | --- |
| Ask the catalogue before each write | Fixes would wait for one group, and stop with it |
| Leases on the cache, waited out at each change | Correctness would rest on clocks |
| Keep the definition as a row that each write reads | A premise in every commit, and a second shard for most |
| A revision in each part, and a copy of the revisions in each shard's log | A change needs every shard |

The copy is the whole table, and the newer replaces the older. So splits copy it, merges take the newer, and a leader can log it unasked when a coordinator has died.
With the check switched off, 3 of the first 21 seeds lost a write or broke a rule.

## Where rules are checked

At the coordinator. A shard has only stubs of large features and only its side of an edge, and GEOS would run while the part is in everybody's way.
The boxes that the coordinator read become premises, so the argument for serializability covers rules unchanged. Without those premises, 3 of the first 28 seeds left two buildings overlapping.

Enabling needs no snapshot. After the fence every write is checked, so whatever could break the rule stays put, and pages may be read at any times.

The schema is checked by our own code on the stored text, so that no feature is parsed again, and so that a keyword that cannot be enforced is refused. No library was measured. Patterns go to RE2, whose time is linear.

## A long edit among fixes

The first version read only the changes around a long edit in each new attempt, and we expected the last few milliseconds to be quiet often enough. They were not.
A workspace reshaped every other parcel while four clients reshaped the rest, at 470 to 840 fixes a second, among 40,000 parcels on three nodes of a busy machine. Medians and ranges of three:

| ms to land | 1,000 parcels | 10,000 parcels | The slowest fix |
| --- | --: | --: | --: |
| No rules | | 25 (19-27) | 14 |
| Only trying again, at `3d67460` | 559 (433-3,259) | 9,624 (5,236-77,151, over several requests) | 186 |
| Keeping the list of edits between attempts, and holding the zones from the third | 87 (65-104) | 537 (515-549) | 49 |

The two changes were not measured apart. A workspace's own hold would not do, since it stops only writes that clash with its reads and edits.

## What the simulator found

- A host that could not reach the catalogue refused a write for a rule that had ended, and a retry key made that final. A refusal now needs the catalogue's word, or it is a 503.
- A search that was over a second old when its collection went got 503, since it was not run again. It now is, within its deadline.

## Successors

Ids are never used again, so receipts and cursors cannot reach a successor. Retry keys could: a request's digest includes the collection's id, so a repeat looked new.
Digests now use the first id that the name had. Giving such a repeat its first result would be the usual meaning of a key, but a script that deletes, creates and loads again with the same keys
would then load nothing and be told that all went well. It gets 410.

A successor with other ids or another storage turns the same body into other writes. For as long as keys are remembered, a keyed request to it is therefore also read as its predecessor would have.
