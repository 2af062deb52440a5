# The last known losses and wrong answers

**Problem.** After the round's redesigns, the README still listed losses and wrong answers, most with an argument that nothing could be done. A model that had written none
of that code tried each again, for a fix or a refusal that breaks no other promise. What has neither is in [fault-model.md](../docs/reference/fault-model.md) and [clients.md](../docs/guides/clients.md).

## Built

**A copy after a refusal** (A; refused B; A) was answered with 201 and not stored.

| Option | Result |
| --- | --- |
| Every equal insert needs the link | Exact, and less code. But every mended save of two features would fail again and need a browser, and `test_a_repeated_save_stores_each_feature_once` would have to go |
| Mark the feature in its read-back, which only a finished save keeps | Needs a visible field, and misses a second paste from the clipboard |
| Record pauses: QGIS sends a save without one, and a person cannot draw within 3 s | Built. It is a guess, but only ever adds a refusal. It costs three more notes for each insert, written together. A script that does all three within the time still loses its copy |

**A late piece of a split** lost its vertices after 32 other reshapings. It also did after a second reshaping of its own feature, which no row said. The list now names each former shape, and
entry n repeats the boxes of the last 2^k entries, so ten reads or fewer cover a thousand. A tree of merged boxes was rejected, since scattered edits make every box cover the map. The box is that of the vertices
given up, or each small edit of a large feature would be read back for every insert within it.
For "a cut within millimetres of several vertices" I found no failing case: 600 random lines with 2 to 5 vertices within 20 cm, cut in two among or on them, all came back exact.

**A copied number in a field with text** became text. A new feature is now refused until the user opens a link that says which is meant.

| Other option | Why not |
| --- | --- |
| Show such text in quotes, or such numbers with a mark | Saved styles, joins and `"code" = '2'` would stop matching |
| Search the collection for the value | A scan for each, and still a guess where both or neither exist |
| Refuse changes too | QGIS shows only "Cannot modify feature", so no number could be typed there |

**Text like a date** under GeoCouch's four names, and in fields that the sample types. Only GDAL 3.6 still failed; 3.12.2 passed without any change. GDAL copies a page's fields to the layer's
without regard to case, so those names are sent in capitals. The same habit was a new loss, found by reading: the form's own `type` and `_id` emptied fields named `TYPE` and `_ID`, in both releases.
The sample now has a plain word in place of such text. If its note is lost and 3.6's first page goes to another node, that page is taken for the sample and shows the word.

## Not built

| Row | Tried |
| --- | --- |
| A just-added joint moves by under 10 cm | Moving the layer's new neighbours along is no fix. The same patch comes from an untouched joint, which must stay joined, and from a vertex that was pulled off it, which must not. Offering degrees as Web Mercator would end the rounding, but fails at the poles and changes the CRS under saved projects |
| Filters | Without CQL2, QGIS sends `>` and `>=` on a date alike, so serving `datetime` is wrong too. A style's constant test arrives as `TRUE`, as `a AND TRUE` does. `abs("end") = 1` sends no filter |
| A half-done split | Refusing the first patch if anything in the layer is stale would stop colleagues from working side by side, and a rule or the network can still stop the piece |
| A proxy loses GDAL's sample | No later request depends on what the sample held |
| Old disks and clones | Asking the operator after every reboot of all, or of a single node, is the only refusal. A machine's id or address is cloned with it, and changes in sound moves too |
| A revoked token | A lease on accounts would stop every shard with the catalogue |
| A bare timestamp of another restore | Marking a cluster's timestamps in their low bits would refuse those that clients compute, and all of earlier releases |

**Left for another try** ([its outcome](last-seeds.md#the-readmes-rows)). Reads from before an override was mended could get 410, given a record of how far the survivor had got. A GIS client's list of collections would be right
if making one told every shard, as a `PATCH` does. A shard that shrinks to one replica could take that step [jointly](sealed-stop.md).

**Names alone.** With the two tests of headers taken out, the documented command of Debian 12's GDAL failed four of six earlier bugs' scripts, each with exit status 0: 12 rows for 2, 10 of 30 ids lost, 2.6 read as 2, and features without their fields.
So the test for a nameless GDAL stays. It respells nothing by itself. GDAL within QGIS has the very name of a plugin, whose writes GDAL's links would refuse, so that test stays too.

## A third look at the GIS clients

[One idea](gdal-sample.md) mended GDAL's rows, and had to be undone. QGIS's were read again against its source, and their tests still fail with 3.44.7.

| Row | Weighed, and not built |
| --- | --- |
| Two cuts across an area's border | Refusing every cut whose piece leaves the area would refuse one cut that works today. Storing the outer piece needs a commit with more rights than its author has |
| A merge that keeps the other's key | Deleting the holder if the new shape covers it is still a guess: merging with a pasted copy sends the same two requests, and means to keep the original |
| `B#1` from OWSLib | Even after a scan for such ids, `B` would need another spelling to stay reachable, and `requests` turns `%42` back into `B` |
| A filtered layer's count | With a filter QGIS asks for no count, and reports what its own read of 1,001 gave, also if that fails. No answer makes it say "unknown" |
| A lost page | The node is away, so nothing answers. One long page would leave an empty layer, which "Save as" takes just as well |
