# A stored geometry that does not decode was answered as null

- **Found by:** the developer of [the fix for stubs](stub-served-after-a-merge.md). No known path stores one.
- **How it showed:** By the code only.
- **Cause:** The writer cannot fail in mid-reply.
- **Fix:** Searches, reads by id, history, the feed, conflicts, conversions and export check each geometry first, and fail with the feature's id. A box search finds such a feature wherever its box is.
- **Test:** `DamagedRows.*`, and `DamagedGeometry.*` for the routes that read, but for syncs and export. No request can store such a row, so that test damages a vote in transit.
- **Cost:** One more pass over each geometry of a GeoJSON reply, and compact rows from another node are decoded twice. It was not measured.
- **Later:** A search by distance ranked such a feature as if it had no vertices, and so passed it over. It is now ranked by its box, so the reply meets it and fails (`DamagedRows.ADamagedGeometryIsNotPassedOverByDistance`).
