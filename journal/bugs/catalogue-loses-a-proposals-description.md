# A restart near a check of rules damaged the catalogue

**Found by** independent testers (models), in the parts hosts and relays. It is in 0.3.0 and 0.4.0.

**How it showed.** One `PATCH` had new rules and a title, and nodes restarted. `varde status` said that all was well in each of these cases.

| When | What followed |
| --- | --- |
| One node restarted during the check | Its cache froze. It accepted a revoked token, knew no new collection, and as a relay kept others behind |
| A catalogue of over 1 MiB took a checkpoint during the check, and its replicas restarted before the end | The collection lost its storage CRS, title and schema |
| They restarted after the end | The replicas dropped every later `PATCH` of it. The caches were then ahead, skipped as many new commands, and gave new collections other ids |

| Cause | Fix |
| --- | --- |
| An image in pieces left out every shared text, but put back only the collections' own descriptions, and not the one that waits with a proposal | One list says what is set apart, for writing and for reading. All else stays in the first piece, which the released programs read rightly too |
| A cache that failed at a command logged that and went on | It is *astray*: its host answers 503, passes nothing on, and fetches the catalogue anew |
| A refresh succeeded whatever became of its update | It waits for a sound cache that has the update's edition |
| Copies were compared by edition alone, and replicas not at all | They are [compared by a digest](../comparing-copies-of-the-catalogue.md) |

**Damage that is already there.** A cache that lacks the description is replaced at its first start. A replica replays its log as if it had the description, which brings back the dropped changes.
A check that no copy has the description for is called off. A collection that has lost its CRS, or that some cache has taken for another, is closed until an admin names its `storageCrs`:
clients may have written to it meanwhile, and nothing records what they meant.

**Tests.** `Seeds/Forms.*` takes states with every member filled through every form. `Astray.*`. `tests/upgrade/test_released_catalogue.py` has both releases do each kind of damage.
Every seed compares the contents of all copies, and some play a large catalogue.

**Cost.** A hash of each command at each copy, and about 20 bytes in each of the catalogue's entries and updates.

**What failed.** At first a cache that was ahead of the leader went unnoticed after a restart, since it had forgotten the digests of its earlier editions. A confirmed leader that is behind now counts as proof.

**Left.** See [closed collections](closed-collections-unnamed.md).
