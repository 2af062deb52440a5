# Points and lines at one place were compared in pairs for `noOverlap`

- **Found by** trying a lead of an independent tester (a model).
- **It showed** as a check of new rules that had not ended after 60 s, on 100,000 points at one position. Under the rule, a commit of 30,000 such points or lines was refused after 8 s.
- **Cause.** Every two features whose boxes met were a pair for GEOS. Only polygons can overlap, so no violation ever ended the check early.
- **Fix.** A written feature takes part only if its type can break one of its rules, and a neighbour only if it is not a point. A page of neighbours is left at the last violation that can be listed.
- **Test.** `test_a_pile_that_cannot_overlap_is_not_compared_in_pairs`.
- **Cost.** None. Such a write no longer reads or locks its surroundings.
- **Left.** Polygons whose boxes all meet and that do not overlap, and geometry collections, are still compared in pairs.
