# Overviews for wide tiles

## The problem

A detailed tile is a search and an encoder. A wide one is not: at zoom 0 it is every feature. PostGIS took 2.1 s for one tile of zoom 7 on a million features, and sent 9 MB.
A wide tile was to take under 50 ms and 500 KB at any size of map, lag by under a minute, make no fix wait, and visit no more than a few shards.

## Where pictures live

Only the last row was built. The others were set aside by reasoning.

| Option | Verdict |
| --- | --- |
| Rows in the store, kept up by a chore that follows the feed | Pictures that can be recomputed would be logged, replicated, merged, backed up and upgraded. The top ones are hot rows |
| A sketch in each shard or file, joined by a canvass | Each tile asks every host. Splits, merges and filters all reach into the store |
| The R-trees' upper boxes | Nothing to keep up, but a visit to every shard, no shapes and no filter |
| A pyramid on one host | Its memory and its first drawing grow with the whole map |
| **A pyramid in memory, spread over the hosts** | Chosen. It adds one message and nothing to a shard, a log or a backup. A lost sheet is drawn again from its four quarters |

The price is a first request that waits for the pyramid, also after a restart of every node. Keeping pyramids for every collection unasked would have charged the maps that use no tiles.

The pyramid is only as deep as the map is dense. A tile under 1.5 MB is drawn on request at any zoom, so a small map never lags, and shows its workspaces everywhere.
Filters are applied after the read, since one that matches little would make the read unbounded.

Rounds go from the top down. With sheets that each renew themselves, lag would add up over fourteen levels.

## What a picture is

Sampling features leaves holes where the map is sparse, and tiles of different density do not match. So every feature counts: as a simplified shape, or by marking cells of about a pixel.
A shape that reaches far beyond its tile is cut with a margin, and its pieces are united above, or a lake would show the seams of the tiles below.

Debian has neither vtzero nor wagyu. GEOS, which was there already, clips and repairs; Boost.Geometry simplifies; protozero encodes.

## Measured

All of this is from a busy machine, with three nodes on two cores and a million features unless it says otherwise. Each figure is one run, so only large differences mean anything.
[tiles.md](../docs/guides/tiles.md) has the present figures.

| Step | A detailed tile, µs a feature | Drawing the pyramid, CPU-seconds | Slowest first request, zooms 8 to 13 |
| --- | --: | --: | --: |
| As first built (0b3d90bb, but with a sine and a logarithm for each vertex) | 9.1 | 13 to 20 | 203 ms |
| A series for the projection, flat shapes, a quicker writer, and tiles of 1.5 MB in place of 3 (073869e8). Not timed apart | 5.5 | 6.5 | 371 ms |
| Keepers by lot | 5.1 | 4.5 | 60 ms |
| Values numbered by their hashes, with room reserved | 5.0 and 5.1, against 4.7 and 5.4 in turn | | |

The last gained nothing, and stayed since it is shorter. Properties are still two fifths of a detailed tile.

## Wrong guesses

- **That a changed quarter could just be drawn again.** The guess was 1.5 µs a feature, and it took 13. Under the mix nearly every quarter changes in each round, so that would have been a third of the
  cluster. A quarter now keeps which feature made each mark, and fetches only those that changed. Joining the sketches above it is now most of the upkeep.
- **That a sheet belongs with the leader of the shard at its middle.** Its reads are then local. But leaders move, and a whole subtree moves with each, so clients waited for it to be drawn again.
  A keeper is now chosen by lot among the hosts that answer.
- **That background threads keep out of the way.** On 3 million features at 15,000 operations a second, a round took 30% of the cores for four seconds, and search p99 was 2.9 s. A round now sweeps the map over up to 12 s.
- **That GEOS should keep a picture's polygons valid at each level.** It was slow, and left gaps in narrow rivers, where it drops what has collapsed. A narrow area now marks cells, and the rest is repaired once, when a tile is written.
- **That GDAL 3.6 needed only the members of the first standard for tile matrices.** With them it still failed to open a collection, without a message. The cause was not found, and they were taken out.
- **That projecting the vertices is enough.** A tester (a model) found a Pacific polygon drawn the long way round the world, a polar one missing, and edges that jumped by 25 km between zooms. Edges are now followed as searches follow them.
  The same tester got an overview of a deleted collection, since that path asked no shard, and waited 32 s for four polygons with saws for edges, which GEOS was given to repair whole.

## What is not solved

- A detailed tile costs about a quarter of `ST_AsMVT` at zoom 14, and half at zoom 18, where the request itself is most of it. The aim was a fifth.
- Upkeep is 5.1 to 6.4% of the processor time under the mix, by one profile of 72 s. The higher figure counts every fetch by id, also the fixes' own. Two thirds is making and joining sketches, which goes with the changed area and not with the changes. The aim was 5%, with an index.
- What the sweep does for search latency is not known. In its one run the machine was short of cores, a backlog began during a round, and p99 was 8.5 s. There was no run without overviews to compare.
  `tiles.py --mix 9000 --seconds 60` then ran on 3 million features, on cores that compilers shared. The noise hides the cost in processor time, but **latency was worse with overviews in each pair**, and the cause was not found.
  The second run's slow fixes beside quick searches look like a stalled disk, which was not checked.

  | Overviews | Operations a CPU-second | Search p99, ms | Fix p99 | Most lag, s | Slowest tile, ms |
  | --- | --: | --: | --: | --: | --: |
  | Without, with | 6,027; 5,750 | 6.7; 56 | 24; 7,733 | 46 | 111 |
  | Without, with | 5,465; 6,035 | 24; 705 | 88; 680 | 47 | 707 |
  | Without, with | 6,113; 6,242 | 1,770; 6,029 | 1,638; 5,767 | 46 | 600 |

- The slowest wide tiles, at 50 to 78 ms in some runs, are among those that are drawn on request.
- Nothing was measured on more than three nodes, or on the heavy map. Where canvases do not fit in memory, a changed quarter is drawn anew at several times the cost.
