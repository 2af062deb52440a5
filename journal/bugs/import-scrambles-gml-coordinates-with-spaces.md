# Import scrambled GML coordinates with a space after each comma

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** `<gml:coordinates>1, 2, 3 4, 5, 6` was stored as a line of four flat positions, with exit 0.
- **Cause:** GDAL ends a position at any space, and reads a missing number as 0.
- **Fix:** The survey refuses a position that begins or ends with a comma. `1 2, 3 4`, which GDAL reads rightly, stays accepted.
- **Test:** `test_gml_that_gdal_would_misread_is_refused` and `test_gml_coordinates_may_have_their_commas_between_the_positions`, in `tests/bulk/test_bulk_markup.py`.
- **Cost:** One more pass over the positions of each `coordinates`. Those with other marks than the usual `cs`, `ts` and `decimal` are read twice, by those marks and by GDAL, and must agree.
