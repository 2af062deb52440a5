# Searches by distance, and counts

**Problem.** "The nearest ten" is not a region, and everything that makes commits serializable here rests on regions. It also has to
be right on the ellipsoid, to the geometry itself, in any stored CRS, for about the cost of a search.

## The receipt

Once the answer is known it *is* a region: the features below the rank of its last one, where a rank is a distance and then an id.
So the receipt is an ordinary query with one more test, and a box around the circle. Votes, renewal, workspaces and holds needed no change.

- *The box alone* would refuse a commit for a newcomer in a corner, and list it as a clash.
- *A radius without the id* would do so for a tie. Ties are common: every polygon around the point, and every road at a junction.
- Distances are rounded to 0.1 mm, since two nodes' `sin` may differ in the last bit.

While a shard searches, it does not know the circle. It locks all of the collection that it has, or the box of the circle so far. Locks block
nobody, but the read then waits for any commit to the collection that is in flight at that shard. Searching first and locking the circle
afterwards would avoid that only for a search that never suspends, and was not built.

A count's receipt hashes ids only. One that hashed whole features would break at every fix in a county, and the count would stand.

The checker then found needless clashes in 7 seeds of 1,500. A feature that moves between two shards seems to each to come or go, which for a search
is a change anyway, and for a count is none. A review now leaves that case to the coordinator.

## Finding them

| Option | Verdict |
| --- | --- |
| The coordinator tries ever larger boxes | Not built. From the sea, the first box that holds anything holds a town, and each try is a round trip |
| One queue over all of a store's trees | Not built. It needs a second traversal in segments and in memtables, and cannot outlive a slice either |
| **The store's own descent, with boxes ranked by distance instead of by key** | A dozen lines in `store/bounds.h` |

A descent cannot be resumed, so one that takes too long gives way to walks over ever wider circles.

CPU µs for each request, near / box, on a million features, as `scripts/bench/tablets.py` measures it. The machine's load differed between rows.

| | 1 | 10 | 100 | 1,000 |
| --- | --: | --: | --: | --: |
| Unpack and measure each row as the descent meets it | 170 / 29 | 262 / 37 | 1,193 / 79 | 51,769 / 572 |
| Bound by boxes first, measure nearest box first, unpack only near runs, one point for a short edge | 89 / 28 | 102 / 33 | 300 / 81 | 3,067 / 629 |
| Narrow the scan's area as the bound falls, and enter small boxes first | 57 / 26 | 112 / 54 | 306 / 105 | 3,102 / 667 |

The changes within a row were not measured apart. I had expected geodesics to be the cost. They were not: long rivers were. Their boxes hold
the point, and so does every node above them, so the descent had no order to go by, and then it unpacked 100,000 vertices.
What is left is flat in a profile. A box search hands on a row without unpacking its geometry, and a search by distance cannot.

**Ten times the map found a tail that the median hid.** One request in a hundred took 70 to 370 ms: the descent had entered a far subtree whose box held the
point, and never left it. Its first tries now have a radius, and the worst of 320 took 0.7 ms. From 2,600 km away a search then ran out of its ten seconds,
since sixteen shards each looked for their own nearest. Asking one first and keeping its bound made that 1.4 s, and one geodesic for each feature instead of three for each edge 0.3 s.

## Distance

PROJ's geodesic takes about a microsecond. Within 40 km, the circle that touches the ellipsoid at the origin and passes through the point gives
the same to 0.01 mm with no trigonometric call. An edge is halved on the azimuthal map until it is a parabola there, which needs no case for poles,
the antimeridian or projections. A local plane rules out most boxes and edges first. For a projection, its error is sampled on a ring.

The test's model disagreed by half a metre in EPSG:2263 until it converted to EPSG:4326, as the server does, instead of to CRS84.

## Counting

| A million features, one thread, ms | All | With a filter |
| --- | --: | --: |
| The walk by position that searches use | 321 | 604 |
| Stretches of keys, unsorted | 284 | 1,244 |
| ... that end at round keys, and scan only their own square | 180 | 382 |

The second lost with a filter because its stretches are short, and each met every leaf that a river had made wide.
A box in degrees over half of a projected million took 3.1 s, converting every vertex. Judging blocks of 2 km that lie inside it made that 1.9 s, and those outside too 0.4 s.
Adding up counts that branches keep was not built: the receipt needs a digest too, which would be a new file format, and dead rows and copies would spoil both.

Both ways by key are quadratic where boxes are wide: 200,000 pairs of points in different towns could not be counted in 8 s. A count that has passed over as many rows as its layer
has now starts again in the order of storage, so it wastes at most one pass. Those pairs take 0.12 s. Always reading so was not tried, since it ignores the box and the cache.
