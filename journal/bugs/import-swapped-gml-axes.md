# Import stored GML with swapped axes, or in the wrong CRS

- **Found by:** an independent tester (a model), in the part on import's formats.
- **How it showed:** Stockholm in EPSG:5845 lay in the Arabian Sea. So it went too when only a feature's envelope, a member or a list named the CRS. The exit status was 0.
- **Cause:** The order of axes was left to GDAL 3.6. It heeds only the outermost geometry's or the document's `srsName`, and `EPSGTreatsAsNorthingEasting` looks at the vertical part of a compound system.
- **Fix:** The survey records the name that holds for each position, by GML's inheritance. `gml_axes.py` compares what that means with what GDAL does, which it learns from a sample of one point. If they differ, GDAL swaps nothing and the converter does. A layer that needs both is refused.
- **Test:** `test_the_nearest_name_gives_the_crs_and_the_axes` and the three after it, in `tests/bulk/test_bulk_gml.py`.
- **Cost:** With the other checks of GML added with it, converting 50,000 lines without a schema took 2.0 s against 1.7 s. A layer in which some geometries have no name, while others have north first, is refused.
- **Tried:** `SWAP_COORDINATES=YES`. GDAL ignores it for a geometry for which it knows no name.
