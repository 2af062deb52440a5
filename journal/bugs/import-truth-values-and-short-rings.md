# Truth values became text, a type changed without a note, and one short ring stopped a layer

- **Found by:** a tester (a model), in MapInfo, Shapefile and OSM files.
- **Truth values:** GDAL 3.6 gives MapInfo's `Logical` as text. Trying the other formats that declare such a type showed the same for JML and GMT. The converter now reads the three headers.
- **One-part geometries:** the export's proof excused a Shapefile for turning a one-part `MultiLineString` or `MultiPolygon` into a single one. A changed type is now named in every format.
- **Short rings:** GDAL's warning from `organizePolygons` was taken for damage to the file. It was no fault of OSM alone: one ring of three positions also stopped a Shapefile, a MIF file and a geodatabase.
  GDAL keeps such a ring, so the record is refused by itself, and the warning is now passed over. Blaming every warning on the record at hand was rejected, since several drivers read ahead.
- **Test:** `tests/bulk/test_bulk_kinds.py`.
