# Import misplaced or dropped geometry of GPX, KML and GML files

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** With exit 0, `59,9` became 59, a gap in a track became (0, 0), a parcel kept only its label point, triples were read as pairs, and links were dropped. A track without times crashed the converter.
- **Cause:** GDAL reads as much of a number as it can, keeps the last geometry, and assumes two dimensions.
- **Fix:** The numbers, tracks and geometries are checked in the XML first. Gaps are left out with a note, links become fields, the lengths of the lists settle the dimension, and the rest is refused with the cause.
- **Test:** `tests/bulk/test_bulk_markup.py`.
- **Cost:** GML with several geometries in a feature needs an `.xsd` file. A GML file with links is read as text if its `.xsd` file gives GDAL no fields for them.
- **What failed:** A CRS with heights does not settle the dimension, since files with pairs name one too.
  A tester broke the first version three ways. Telling GDAL of two dimensions overruled those that a list inherits, and CityGML's, so it is now told only of three.
  A NaN refused a GPX file. And a placemark of 20,000 parts took 31 s, since each part searched them all.
  A tester broke the second version too. It looked at the whole file's envelopes, so one point with a height had flat lines refused, also in an export,
  and one list that stated its dimension had another's triples read as pairs. Now a point explains an envelope as a list does, and a list's nearest envelope always counts.
  So a list that may be either, and whose nearest envelope has heights, is refused even if another list explains that envelope. `-nan` in GPX is no value, like `NaN`.
  The third version still read triples as pairs if only a `count`, or an element outside the geometry that GDAL sees, told of them. The survey now knows which
  statements GDAL heeds, tells it of the others, and refuses a file in which they differ.
  GDAL also gives each geometry its field's type, which added the height 0 to flat lines, and with an `.xsd` file dropped heights. Where a layer has heights or several
  geometries, the fields now have no type. There an empty geometry becomes none, and a single one is not made a multi-geometry as the schema says.
  One geometry with heights in only some positions, and a reversed `OrientableCurve`, were changed in silence and are refused.
