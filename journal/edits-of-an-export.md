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

In 14 seeds for a checkout and for each of seven formats, that model found no fault. It lets one thing pass: a copy in an export is stored as the file has it, so with its lists as text if the format has none.
