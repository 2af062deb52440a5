# Import dropped or changed values, with exit status 0

Found by an independent tester (a model), on files. The common cause is that GDAL's silence, or its mere warning, was taken for success.
Any warning outside a short list now fails the import, before the record is given out. What GDAL changes without a word needed a fix each:

| How it showed | Fix |
| --- | --- |
| GeoPackage and SQLite: columns of other SQL types vanished; integers, dates and times were cut | Those columns are read by a query of their own, as stored. Other misfits are refused. |
| Spreadsheets: times lost, dates as numbers, one type for a column, comments in values | openpyxl and xlrd read Excel's files. OpenDocument's cells state their types, and are read with the standard XML parser. |
| GML: an old `.gfs` gave the wrong CRS and fields; `0301` became 301; mixed CRSs | It is opened under a name with no neighbours, as text unless its schema fits, and its `srsName`s must agree. |
| Damaged Shapefiles and MapInfo files gave nulls | Their parts are checked against each other. |
| Logical fields were text, key columns were lost, impossible dates were stored | Booleans, a property, a refusal. |
| A cell's GeoJSON or WKT lost parts or gained heights; a `.prj` was ignored or lied | GeoJSON is passed on as it is; the rest is refused. |
| A zip's `.json` layer was skipped, and its late `crs` missed; a broken first line lost the file | Layers are told by content, the archive is read twice, and the next lines count too. |
| OSM tags and KML fields were dropped | No list of ignored tags. KML's own fields are taken out before GDAL sees them, and put back after. |

Tests: `tests/bulk/test_bulk_values.py`.

Cost: two more Debian packages for Excel's files, which are read twice to find formulas without results. GML and a Shapefile's parts are read through once more.

What failed: openpyxl's own test for date formats takes `0\ \m` for a date, so it is given none. `OGR_PROMOTE_TO_INTEGER64` did not help with SQLite.
With more modules the converter's archive outgrew a small `ulimit -f`, so it is now compressed as one piece.

Left: GDAL joins up an OSM way whose nodes are missing, and does not say which. It guesses the types of GPX extensions. Zeros in a MapInfo `.id` file look like features without geometry.
