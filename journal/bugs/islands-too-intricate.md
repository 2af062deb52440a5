# Sound neighbours were refused as too intricate

- **Found by** an independent tester (a model), who checked the fixes to reads and rules.
- **It showed** as 422 under `noOverlap` for a coast of 200,000 vertices beside a municipality of 6,000 islands, which 0.2.0 accepted in half a second.
- **Cause.** [The estimate of GEOS's work](quadratic-geometry.md) charged each ring of one shape for every vertex of the other, although GEOS dismisses a part by its box.
- **Fix.** A ring is charged for the vertices of only those parts whose boxes hold its start, and a little for each other part. The pair is accepted in 0.8 s.
- **Test.** `Shape.IslandsCostOnlyWithinTheBoxOfALongCoast`.
- **Cost.** One test of a box for each pair of a ring and a part, which counts towards the limit. As many islands within the coast's box are still refused.
