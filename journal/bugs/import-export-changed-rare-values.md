# Import and export changed some values with exit 0

- **Found by:** independent testers (models), on files and on clients.
- **How it showed:** An OSM way was joined up across a missing node. GPX `0301` became 301, and tracks lost their heights. A zeroed MapInfo `.id` file gave no geometry. Infinite numbers became null. KML lost holes, addresses and years. SQLite's TIME, BLOB and list columns were cut. East Asian dates of a workbook became numbers. `_x0041_` in an exported workbook was read as A.
- **Cause:** GDAL and openpyxl guess or drop these without a warning, and JSON has no infinity.
- **Fix:** pyosmium finds incomplete ways, which are refused with their relations. GPX codes are marked as text. The `.map` file's count of shapes must agree. A record with an infinite number is refused. KML is mended or refused before GDAL reads it. Those columns are read through SQL. Exported text is escaped.
- **Test:** `tests/bulk/test_bulk_dialects.py`.
- **Cost:** OSM needs `python3-pyosmium` and a second pass, with the file in memory. An edited MapInfo table that also has rows without geometry may be refused until it is packed. GDAL shows an exported `_x005F_` as it is.
- **What failed:** A search by box in a MapInfo table, meant to find the shapes without the `.id` file, found only those that it lists. What OSM still lost is in [import-osm-left-things-out.md](import-osm-left-things-out.md).
