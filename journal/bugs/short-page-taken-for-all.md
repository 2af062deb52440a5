# The map page took a page that ended early for the whole answer

- **Found by** an independent tester (a model), who checked the fixes to reads.
- **It showed** as `Nothing on the shown layers is called "Wellington"`, on 3,000 shards with the node paused once.
- **Cause.** A search that is short of time now ends its page early, perhaps empty, and some of our own readers read one page only.
- **Fix.** The finder follows `next` until it has 20 matches, and the first view and the layers until they have a feature (`searchFor`). So do GDAL's schema and its choice of ids (`first_rows`).
- **Test.** `tests/map_page/test_map_short_pages.py`, for the finder and the layers. The first view and the two readers for GDAL have none of their own.
- **Cost.** Those readers wait for as many pages as it takes.
- **Later.** A QGIS save read one page of a feature's neighbours to restore rounded vertices. It now follows `next` too, up to 2,000 features or 16 MiB. `test_a_new_feature_meets_neighbours_beyond_a_short_page` ends that page early with replies that nobody reads, and fails if the save reads one page.
