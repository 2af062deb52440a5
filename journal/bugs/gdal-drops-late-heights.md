# GDAL dropped heights that its first page lacked

**Found** in earlier testing, and listed as a fault of the client.

**Seen.** A shapefile came out flat, with exit status 0.

**Cause.** GDAL takes the layer's type from its sample.

**Fix.** If any feature has heights, [the sample](../gdal-sample.md) ends with a shape that has them, of the type of its first.

**Test.** `test_gdal_declares_heights_that_its_first_page_lacks`.

**Cost.** One more survey for each opened layer.

**Tried.** A sample with several types of shape gives a layer without a type, and a shapefile then goes by the first feature. That still needs `-dim XYZ`.
