# A vertex at a pole made every read that met it fail

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** Antarctica was stored in EPSG:6933 with 201. Then searches, reads by id and the feed got 422 in degrees.
- **Cause:** A converted vertex was checked, and then rounded to 7 decimals, which put it beyond the projection's edge.
- **Fix:** A projected point that PROJ cannot convert is taken for the next one, a step of that rounding away, that it can. So rows that are stored already read too.
  A write checks the vertex as it is rounded, and is refused if that does not read back.
- **Test:** `test_a_vertex_at_a_pole_reads_back`.
- **Cost:** One more conversion for each converted vertex of a write, and four more for a point that has no place. In EPSG:6933 a pole reads back about a metre from it, since a step is that long there.
