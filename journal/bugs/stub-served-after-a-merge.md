# A read by id was given a stub after a merge

- **Found by** an independent tester (a model), on the core.
- **It showed** as a segmentation fault, or a 200 with garbage, for a large feature read by id at a pin whose box did not touch it.
- **Cause.** The home had cleaned the old version away, and another shard still had its stub. A merge brought the stub home, and every look-up took a row from the home for
  whole. The GeoJSON writer then decoded the stub's hash as a geometry, without bounds. The one seed whose backup had a stub at its home fits this cause, but was not replayed.
- **Fix.** A leader answers a stub as `unknown`, which is 410, and a coordinator does the same for a leader that is not yet upgraded. `Store::adopt` is unchanged, since replicas
  must apply it alike. Every walk of stored coordinates now takes them through `packed::or_null`, which checks their structure and bounds.
- **Tests.** `tests/api/test_merged_stubs.py`, and `DamagedRows.*`.
- **Cost.** One more pass over a geometry's bytes when it is written as GeoJSON or tested exactly. It was not measured.
- **Afterwards.** See [damaged-geometry-shown-as-null.md](damaged-geometry-shown-as-null.md).
