# Export filled holes, published broken files, replaced others, and changed values unnamed

Found by an independent tester (a model), on files. All ended with exit status 0.

- A Shapefile's polygons lost their holes once any feature had heights: GDAL makes every ring an outline unless all heights are equal.
  Export now turns the rings itself.
- A disk that filled at the last write gave a broken `.shp` or `.fgb`: GDAL reports nothing from closing a file, and the "known" formats were
  not read back. Now every format is, through import's own reader and its checks.
- The comparison took `true` for 1 and a number for its text. It now compares types, and the CRS by its code.
- Companions such as `.dbf` were renamed over the user's files, and an old `.qix` or `-wal` stayed to be read with the new file.
  Both now fail the export.

Tests: `tests/bulk/test_bulk_exports.py`.

Cost: a converted export also takes the time of reading the file, and FlatGeobuf, which reorders features, keeps every id in memory.
