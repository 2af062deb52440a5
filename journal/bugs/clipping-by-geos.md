# Clipping a tile hung a node, turned a lake inside out, and lost lines on its edge

- **Found by** three independent testers (models), of the limits, the design and the GIS clients.
- **It showed** as both workers busy for minutes after two tiles of an outline with 200,000 teeth; as land filled and water empty, 10 km from a twist of one metre; and as a line along Greenwich in no overview.
- **Cause.** `GEOSClipByRect` reconnects pieces in the square of their number and polls no interrupt, takes a ring's direction from its top vertex, and drops what lies on the boundary.
- **Fix.** `map/tile/clip.cc` cuts along one side at a time, sorts the crossings, and joins them in pairs. That is the even-odd rule of searches, and needs no direction. It spends as it goes. So does the check of a large outline's validity, before GEOS sees it.
- **Tests.** `tests/tiles/test_clipping.py`.
- **Cost.** 190 lines of our own geometry. Speed was not measured.
- **Rejected.** Sutherland and Hodgman's method leaves edges along the border, so every concave polygon would need repair. GEOS's overlay needs valid input.
