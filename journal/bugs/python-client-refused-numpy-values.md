# The Python client raised on a data frame's own integers and booleans

**Found** by an independent tester (a model), as a lead.

**Seen.** An id or a cell taken from `to_geopandas()` raised `TypeError` when it was written back.

**Cause.** Of NumPy's numbers, only `float64` is a type that Python's JSON encoder knows.

**Fix.** Every request's body takes NumPy's booleans, integers and floats. Its times stay refused, since `item()` would make integers of some.

**Test.** `test_a_data_frames_ids_and_values_can_be_written_back`.

**Cost.** None for other values. A `float32` is sent as the double that it equals.
