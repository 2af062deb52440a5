# Import left OSM objects and tags out, with exit 0

- **Found by:** a developer, and an independent tester (a model), in the part clients.
- **How it showed:** Ways with under two nodes in the file, areas that lack a member and open rings vanished. So did an area that is another's outline, such as a named arena in Liechtenstein, and the `note` of an area. A file in Overpass's order lost most objects. Objects that an editor had deleted were stored.
- **Cause:** GDAL does all this with at most a debugging message.
- **Fix:** pyosmium lists what belongs in the layer, and each object that GDAL does not give is made or refused by name. XML is sorted and cleared of deleted objects first, if it needs that.
- **Test:** `tests/bulk/test_bulk_osm.py`, and `test_real_data_makes_the_round_trip`, which now expects what GDAL drops.
- **Cost:** A third pass, over the relations. XML that must be sorted is held as a tree. A relation whose members are beyond an extract is now a feature without geometry: 28 of 4,135 areas in Liechtenstein.
- **What failed:** Refusing those relations was rejected. Every extract of a country has some, so each import would exit with 1, and `--atomic` would never land.
