# GDAL's sample need not be true

**Problem.** GDAL takes a layer's type of shape, its way with ids, and any fields beyond the schema from one sample page. Several wrong answers came from what that page happened to hold.
We kept it nearly true, since 3.6 asks for its first page with the very same request, and a lost sample makes that page pass for it.

**Choice.** GDAL never follows a sample's `next` link, and always follows a page's. So the sample's link leads to a refusal, and a read that was given a sample for a page ends in an error.
The sample can then say whatever gives the right layer:

| In the sample | Gives |
| --- | --- |
| A first id of null, where ids are text | No [shortcut for `id =`](bugs/gdal-filter-on-id.md) |
| A last shape with heights | A [layer with heights](bugs/gdal-drops-late-heights.md) |
| Every field, with a value of its type | The fields, [though the schema is lost](bugs/gdal-lost-sample-or-schema.md) |

**What failed.** Adding one feature with examples was not enough. With integers before a text in one field, `12B` came out of 3.6's GeoJSON as 12. So every value is an example.
