# A tracked area clashed without cause in a second projection

**Found** as a known issue.

**Seen.** With the area in one projection and a collection in another, changes just outside the area clashed.

**Cause.** The area was exact only for collections in its own CRS, in degrees or in Web Mercator.

**Fix.** From format 5, a feature in another projection counts as the box of degrees around it, which is compared with the area itself.

**Test.** `test_a_tracked_area_is_exact_in_a_second_projection`.

**Cost.** About 400 conversions for each change near the area. A long feature that passes a corner may still clash. An area in a CRS with grids that no collection is stored in still counts as the box around it, since nodes may disagree on its edges.

**Tried.** Giving the feature's own shape to `Area`, which takes its coordinates for degrees.
