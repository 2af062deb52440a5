# A sync's clashes ignored the client's `crs`

**Found** by an independent tester (a model) of the clients.

**Seen.** In a projected collection, a resolver got metres where it expected degrees.

**Cause.** Clashes were built from the file's coordinates.

**Fix.** pyproj transforms a clash's geometry when it is first read. The command keeps the file's coordinates.

**Test.** `test_a_clash_is_in_the_clients_coordinates`.

**Cost.** Reading such a geometry needs pyproj, whose choice of datum shift can differ from the cluster's. Nothing that is stored passes through it.
