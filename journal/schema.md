# A schema that is true of every feature

**Problem.** The schema came from the first 1,000 features. With 1,500 roads of width 2 and a later one of 2.6 with four more
fields, QGIS 3.44 split the later road and saved its new half as `{"width": null}`. GDAL read the 2.6 as 2. A declared schema
had the same effect as soon as a write departed from it, since nothing enforces it.

**Options.** Only the first and the last were measured.

| Design | For | Against |
| --- | --- | --- |
| Read everything at each request | Trivially exact | An export of 3 million features took 13 s |
| Widen a schema in the catalogue at each write | The request is free | Fixes would wait for the catalogue. It never narrows, and 0.1.0's data needs a scan anyway |
| Count each field and type in the shard, at each write | Exact for the present | Every replica parses the properties of both versions on its loop. It says nothing of a workspace's base |
| Store a summary in each file | No slow first request | Every flush and merge pays, on every replica. Deleted rows stay in it, so one mistyped `"n/a"` keeps a field text until some later merge |
| Remember witnesses for each run, at the leader | Exact in any view. Writes and formats are untouched | The first request reads the collection |

**Witnesses.** For each field and kind of value, a run keeps up to 16 of the rows that have it, evenly spread, with their lifetimes
and ids. Those suffice to ask whether a row is dead, visible at a workspace's base, or hidden by its edits. If no witness stands,
other rows had the trait, and no other run vouches for it, the run is read again. The record belongs to one store and not to the file,
because after a split a shared record would leave one half in doubt for ever about what only the other half has.

**Measured** on three nodes of one thread, with the generated map, on 32 cores under a load average of about 50. Warm figures are
medians of 21, and the others are single requests. After the restart the files were in the page cache.

| ms | 10,000 features, 2 shards | 3 million, 25 shards | 3 million, 279 shards |
| --- | --: | --: | --: |
| First request after loading | 9 | 694 | 493 |
| First after a restart | 22 | 618 | 419 |
| Warm | 0.8 | 2.4 | 9.5 |
| Just after a write of a new field | 7.2 | 2.0 | 12.7 |
| In a workspace with 10,000 edits: first, warm | 12, 1.5 | 24, 2.6 | 43, 6.0 |
| A page of 1,000 features, which the sample needed | 14 | 4.7 | 10 |

During the first request on 25 shards, reads by id took 1.17 ms at the median and 8.7 at worst, against 0.93 and 8.1 just before.

**What GDAL needs.** Its source maps every listed `integer` to 32 bits. We used to leave out a field with longer values, so that it would find
the type by itself, but it looks only at the first page. Now the field is left out only if the very first feature has such a value.
An XML schema could say `long`, but was not tried. An `array` without `items` made GDAL read `[1]` as the text `(1:1)`, so lists now name their items.

**Wide layers.** QGIS read a layer of 1,900 fields, and
showed no features of one with 2,500. Cutting the list short would bring back the silent loss, so it is cut only to what a user has declared, and otherwise QGIS is refused the collection.

**Names that GDAL cannot take from a schema.** Its JSON reader splits a name at `/` without escapes, so a late 2.6 in `km/h` became 2.
Trying 14 other names found two more. GDAL 3.6 dropped a listed empty name. A listed `id` that came first in the features was added a second
time, with the first page's type, and that one got the values.

| Option | |
| --- | --- |
| An XML schema | Not built, after reading its parser. It takes any name and knows 64 bits, but drops one of `ref` and `REF`, and is fetched without the `USERPWD` option, so with accounts GDAL would silently fall back to the first page |
| Write the first page so that it leads to the right type | Built. One value is respelt, or a null added. What no spelling can lead to is refused |

GDAL 3.6 sends no `User-Agent`, so it is known by that and its `Accept`. Its first page now costs a survey, which the schema has just warmed.

**Dates.** GDAL types each page by itself before it copies the values, so `1999-12-31` reached a field of text as `1999/12/31`. A field of only
dates is now listed as such. Where other text is mixed in, no schema helps.

**The first request** reads the collection, and that is the price of the design: the sample took 5 ms and was wrong.
Just after loading 3 million features even a repeated request took 109 ms, against 1.7 later, probably because merges were replacing the files.

## Witnesses in the files

A file now stores its first witnesses, if it is 32 times their size. After a restart, one small box made the nodes read 2 MB of a 246 MB map.
The writer takes traits from the coded rows. Loading 2 million features on three nodes took 11.5, 10.7 and 13.4 CPU-seconds with the first version, against 9.5, 11.3 and 10.3, in turn on a busy machine.
It then stopped comparing keys for each row, which was not timed again.

## A shard without a majority

The first answer, "Open a layer while some shards have no majority", let surviving replicas speak for such a shard's fields, for every client. That was wrong. A tester (a model) split a cluster, and got a schema
without an acknowledged field, and a 410 for an ordinary page. Now only GDAL gets it, under a link that was made in the outage. That host remembers the fields that it gave, and refuses a page with any other.
We had also assumed that the first page would seldom lie in the dead shard. It did in two runs of four, so GDAL's sample now skips it, and cannot be followed.
