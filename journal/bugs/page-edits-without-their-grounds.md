# Edits on the map page did not depend on what they were made from

- **Found by** an independent tester (a model), who used the map page in Chromium.
- **It showed** in three ways, each without a clash: half of a split road kept a value that a colleague had changed, a speed limit reached only one piece of a road that a colleague had split, and a snapped road landed 33 m from its junction.
- **Cause.** Every write had `track=false` and no receipt.
- **Fix.** A split's `ifMatch` is tracked. A change of fields in a workspace sends a receipt for the feature's shape. A save reads each feature that it is snapped to, checks that the vertex is still there, and sends that receipt, also on the live map.
- **Test.** `tests/map_page/test_map_grounds.py`, the tests named `depends`.
- **Cost.** A read for each such feature at a save, and more clashes: any change to a shape counts, not only one to that vertex.
