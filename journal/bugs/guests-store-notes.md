# Guests' reads stored notes without a quota

**Found** by an independent tester (a model), in the part clients and files.

**Seen.** 3,000 openings of a public collection as GDAL made every replica keep 6,000 notes for a week.

**Cause.** The steps of an opening were noted for any caller.

**Fix.** A host's guests share a quota of two small notes a second, and 120 at once. Past it only the host's bounded memory has the steps. A guest's read by id notes nothing, since a guest cannot insert.

**Test.** `test_guests_notes_have_a_quota_and_their_reads_go_on`.

**Cost.** Past the quota, a guest's GDAL is refused if a balancer moves it to another node, and a guest's QGIS may be offered CQL2 there.

**Tried.** No notes at all for guests would refuse every public read behind a round-robin balancer.
