# What counts as an edit of an export

Testers found about twenty ways in which an edited export changed what its user had not touched. Import had decided about each record alone, from its values.
But a record's meaning depends on the rest of the file: whether its id comes twice, whether a missing value is a dropped column, whether a feature without an id is one that was added before.

| Option | Verdict |
| --- | --- |
| Send the rows to the route that checkouts use | It would share the merge, but both already call `merge_changes`. The bugs lay before it, in telling what was edited, and a checkout has triggers for that which a CSV file cannot have. |
| Recognise retyped values, such as `"12"` for 12 | A guess, and a new one for each program. |
| Put a mark of its id into each etag | It would protect GeoJSON without a base, but an export's `etag` is an HTTP ETag that programs send back. |
| Record the columns' types, and survey the whole file before anything is sent | Chosen. It costs a second reading of a file over 16 MB. Nothing was timed. |

So an import of edits has four steps: `source_of` checks that the file belongs to the collection, the converter holds its columns to the recorded types, `FileEdits` surveys it,
and `with_untouched_as_given` takes from each record what is only respelled. Where the meaning is still open, the record or the file is refused.

The base also records the outcome of each edit, as landed, not landed or in doubt. An edit in doubt is never sent over a feature that has changed, since that may be its correction.

## One idea of an edit, for imports and checkouts

They share the merge, the columns' kinds and one model of what a user did (`tests/offline/in_qgis`). The comparison of a row stays in two places.
A checkout's is Python, which must run without the program, and sees typed cells. An export's is C++, and sees JSON from formats that round.
Their rules differ on purpose: an export forgives 15 digits, and a checkout must not.

In 14 seeds for a checkout and for each of seven formats, that model found no fault.

## What a cell stands for

One step is the same for both, and was written four times: reading a cell whose column lacks the type of its values. `clients/python/varde/spellings.py` now has it, for the client and the converter.
A column has recorded *spellings*, such as "list" or "number", and a cell counts as JSON only in one of those. A checkout's column of JSON has all. An export's has those that its values had and none of its text mimicked.
So exports gained what checkouts had: a copy, a split part or an edited cell keeps its type.

| Still apart | Why |
| --- | --- |
| Writing such a cell | A checkout quotes text that looks like JSON, and loses nothing. An export is mostly read by other programs, which would show the quotes |
| Rounding | A GeoPackage holds every bit, so in a checkout a change in the 16th digit is an edit. GeoJSON and CSV come back from QGIS with 15 |
| A dropped column | It changes nothing in either. But a sync must put it back, since the file goes on as the map's copy, and import never writes the file |
| A copy | A checkout's triggers and fids tell it from its original. Two rows of an export with one id are alike, so both are refused |
| Which fields changed | Both end in the cluster's `merge_changes`. The client's `differences.py` repeats its notion of a change, since it must run without the program |

## Two copies that edit one field

If the second copy changes all that the first did, its bytes are those of a second round in the first, which must land. So nothing in the file or the base can tell them apart.
A mark that import writes into the file would not reach the tablet that the file was copied from, so that tablet's next round would clash. Inodes and times of files change with every way of saving and copying.
