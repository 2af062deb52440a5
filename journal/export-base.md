# An export records what it was made from

`import --upsert` replaced every feature of an edited export, so it undid whatever colleagues had done since, with exit 0.
A tester (a model) met that in the first use of a GeoPackage in the field. Nothing said which rows the user had edited, or from what.

| Option | Verdict |
| --- | --- |
| The snapshot alone, read back at import | Needs history or a pin for as long as the file is out |
| A version in each row | Travels with the row through renames, pipes and `ogr2ogr`. But it cannot tell an edited row from an untouched one, so every change by a colleague is a clash |
| A hash of each row too | Tells those apart, but cannot merge fields, list a base, or give back what a Shapefile has lost |
| Only a file beside the export | Knows everything, until it is left behind: then the import is blind again. Worse, a later export to the same name replaces it, and yesterday's file then seems to have edited everything back |
| A table inside a GeoPackage | Travels with the file, but serves one format, and is a second mechanism |
| **A version in each row, and the rows as they were in a file beside it** | Chosen |

Only the last was built. The version makes the import safe. The base makes it exact, and is trusted for a feature only where the versions agree.

- The base has the stored rows, and also the rows as the format gives them back where that differs. The export's proof had already read those.
  An edit is the difference from the second, laid over the first by the workspaces' own merge.
- Edits go out with `ifMatch`. On 412 the importer reads the feature and merges three ways. Calling every such feature a clash would have been simpler,
  but then `--overwrite` would be the only way to land an edit to another field, and a repeated import would clash with itself.
- `--overwrite` lets only the edits win. If it had meant "write everything", the advice after one clash would have undone all the other work. That is `--overwrite-all`.
- A table's version starts with `v`, since a spreadsheet reads `00001e50` as a number.

## A second round

At first import never wrote the base. A reviewer (a model) saw that a value which was edited, imported and then set back counted as not edited, and was silently dropped.
Now import appends each edit as *sent* before it goes out, and replaces those rows by *landed* ones once it knows. After a kill, or in somebody's workspace, they stay sent.
The same edit again is then merged as before, which is harmless. Any other state of that row has no known base, so it is stored only over the exported version.
A landed row keeps the exported version, since the map's may hold a colleague's merged fields. So its next edit always takes the slower way through 412.

## For a sync

The base says what was asked for (box, filter, snapshot, cluster), so a sync can ask for the net changes since. Ids that it has and the file lacks are the user's deletions,
which import ignores. A later row for an id replaces an earlier one. A sync must move the versions on,
together with the file's `varde_etag`. Two things are left for it: an edited feature's untouched values may be respelled (3 as 3.0, null for absent), and an edited geometry is taken whole.

## What a tester who had not written it found

| Fault | Now |
| --- | --- |
| Two copies of one export were put beside its base in turn. The second undid the first's edits, with exit status 0, since edits count from the last import | A value that goes back to the exported one is a clash. Ignoring it would instead lose a real change of mind in silence. The cost: that needs `--overwrite`. Two copies that edit the same field still look like two rounds; only a mark written into the user's file could tell them apart |
| A base whose last block was cut short, as by a kill, was refused for good. The end of an import also cut off its doubts before it wrote what had landed | The base is only appended to, and a block ends each import. So an edit takes two rows there, where it took one |
| `--resume` after an import's end said that the input had changed, since the logbook had a hash of the edits | It has a hash of the text |
| Where the server makes ids, `--overwrite` brought a deleted feature back under a new id, and so did every further round | It is inserted under its own id |
| The export of an open workspace, imported into the map, stored the file's edits without the workspace's | Refused |
| After a restore, an export was refused as another cluster's, and the advice was `--overwrite-all`, which undoes colleagues' changes | A restore is recognised by the features' versions. What the base calls landed is in doubt there |

Left as it is: QGIS rewrites a whole GeoJSON or CSV file with 15 digits, so all three features of a test counted as edited when one was. A tolerance would ignore real edits of that size, such as snapping.

A second round was slow. Its edits named the exported version, which the first round had replaced, so every batch was halved down to single records.
For 20,000 edits the first round took 1.0 s and the second 85.5 s. Those edits are now merged first and sent together: 3.8 s. Each is one run on a busy machine, after four killed imports.
What remains is one read for each edit.
