# GDAL ignored a test of dates, mislabelled a feature, and changed ids and long integers

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** `-where` on a date gave every feature; `-fid` gave degrees as metres; a negative id renumbered its page; integers from 2^63 changed.
- **Cause:** GDAL sends such a test as `datetime`, names no CRS for one feature, and types each page by itself.
- **Fix:** Its `/api` offers a filter language and no queryables, so it tests everything itself. It is offered one CRS. Ids and long integers are spelt so that it keeps them, or the page is refused. It is also known by its other headers.
- **Test:** `tests/gis_clients/test_gis_pages.py`.
- **Cost:** `-oo CRS=` is refused for any but the storage CRS. With client-chosen ids each page takes one more small search.
- **What failed:** Dates in a field with other text are still respelt, and late heights still need `-dim`.
