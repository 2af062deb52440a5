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

Debian has neither vtzero nor wagyu. GEOS, which was there already, clips and repairs; protozero encodes. Boost.Geometry simplified at first.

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
- **That background threads keep out of the way.** On 3 million features at 15,000 operations a second, a round took 30% of the cores for four seconds, and search p99 was 2.9 s. A round now sweeps the map over up to 15 s.
- **That GEOS should keep a picture's polygons valid at each level.** It was slow, and left gaps in narrow rivers, where it drops what has collapsed. A narrow area now marks cells, and the rest is repaired once, when a tile is written.
- **That GDAL 3.6 needed only the members of the first standard for tile matrices.** With them it still failed to open a collection, without a message. They were taken out. A later disassembly of Debian's 3.6.2 found the cause: after parsing the set, the driver goes straight to raster tiles. Its code for vector tiles is not in the build, so no answer can help.
- **That projecting the vertices is enough.** A tester (a model) found a Pacific polygon drawn the long way round the world, a polar one missing, and edges that jumped by 25 km between zooms. Edges are now followed as searches follow them.
  The same tester got an overview of a deleted collection, since that path asked no shard, and waited 32 s for four polygons with saws for edges, which GEOS was given to repair whole.
- **That a tile answers in time because each of its steps does.** Once the simulator's clients read tiles, 4 of 150 seeds had one unanswered after 10 s: the call to a keeper and the search each had a deadline of their own.
  The whole request now has one, and 1,200 new seeds passed. With `Varde-Snapshot` made 20 ms too old on purpose, the checker objected to tiles 12 times in 30 seeds. It compares ids and fields, and not the drawn shapes.
- **That every feature falls in some cell.** A tester (a model) lost 20 of 56 points beside seams. They were rounded onto a quarter's far edge, and the next quarter's search did not find them. Short lines and slivers went the same way.

## Memory

A tile reserved memory only once it was large, and waited for that with its rows in hand. With 400 clients on one tile of 4 MB, a node of 128 MB reached 709 MB.
A tile that finds no room is now dropped, and begun again when there is some. Each figure is one run of 800 requests.

| It waits for | Peak, MB | Served |
| --- | --: | --: |
| As it was | 709 | 800 |
| Twice what it lacked, perhaps several times | 89 | 392 |
| The most that its kind can need (chosen, since it begins again only once) | 85 and 87 | 414 and 453 |

## Beside the mix

9,000 operations a second for 60 s, on 3 million features. The first three pairs ran on cores that compilers shared, and seemed to show that overviews ruin latency:

| Overviews | Operations a CPU-second | Search p99, ms | Fix p99 | Most lag, s | Slowest tile, ms |
| --- | --: | --: | --: | --: | --: |
| Without, with | 6,027; 5,750 | 6.7; 56 | 24; 7,733 | 46 | 111 |
| Without, with | 5,465; 6,035 | 24; 705 | 88; 680 | 47 | 707 |
| Without, with | 6,113; 6,242 | 1,770; 6,029 | 1,638; 5,767 | 46 | 600 |

Most of that was the machine. Runs without overviews reach a p99 of seconds when compilers share their cores. `schedstat` then has the three loops waiting 1.5 s in each second for a processor, against 0.15 s on free cores.
On free cores the same build had a search p99 of 2 to 5 ms in each second of a round, and its slow seconds were those in which the hypervisor took the cores away.
The fix of 7.7 s beside quick searches did not come again. The later runs had their data in memory, so a stalled disk remains a guess.

Part of it was ours. A round took 9 s of every 38, and added about a fifth to the nodes' work meanwhile. With three nodes on two cores at 14,000 a second, the loops alone used three quarters of them,
and the median second's p99 was 26 ms in a round and 12 outside. Two changes, one run each:

| | Sketching threads, ms in each second of a round | In all, s | Most lag, s |
| --- | --: | --: | --: |
| Before | 140-215 | 1.7 | 46 |
| Cells as bits, sketches as plain arrays, shapes merged instead of sorted, and a yield after each quarter. Not timed apart | 110-145 | 1.1 | 47 |
| And a sweep of 15 s (this run at 9,000 a second) | 60-120 | 1.3 | 53 |

The run on two cores had a p99 of 58 ms before and 34 after the first change. It was not repeated after the second.

Nine pairs after both changes. In the last three, the run with overviews came first.

| Operations a CPU-second: without; with | Search p99, ms | Fix p99 | The cores |
| --: | --: | --: | --- |
| 7,839; 6,909 | 4.3; 3.9 | 9.1; 7.9 | |
| 7,278; 6,902 | 328; 3,998 | 225; 3,211 | Compilers were found on them afterwards |
| 7,886; 7,536 | 918; 909 | 623; 573 | Likewise |
| 7,410; 6,644 | 5.1; 5.6 | 9.9; 12.7 | |
| 7,078; 6,534 | 5.0; 43 | 12.4; 76 | Not explained |
| 7,018; 6,168 | 2,097; 1,688 | 1,573; 1,294 | Not explained. The load generator was late too |
| 6,896; 7,034 | 5.1; 4.4 | 11.8; 9.5 | |
| 6,739; 6,417 | 852; 6.2 | 623; 13.8 | The loops waited 0.6 and 0.2 s a second |
| 8,064; 7,879 | 45; 336 | 90; 311 | They waited 1.2 and 1.1 s |

Two more runs with overviews, under `perf`, had a search p99 of 5.6 ms before the changes and 44 after, with more time taken by the hypervisor.
They put upkeep at 3.7 to 5.0% of the samples before, and 2.7 to 4.1% after. The higher figures count the fixes' own fetches too. The pairs say 6%, and we do not know where the rest goes.

Two guesses were not borne out. Seven runs with restarts between them did not get worse, so nothing piles up that would explain why later pairs are slower.
And the loop's yield to the log's thread might have handed its core to a compiler. But beside a busy process, not yielding for a while after a slow yield gave a p99 of 21 and 590 ms, against 20 and 19.
That was tried with a preloaded library, and never in the source.

## A second look

| Ratio to `ST_AsMVT`, a million features, six connections, three samples | Zoom 14 | 16 | 18 |
| --- | --: | --: | --: |
| `dd1cbe95` | 0.18-0.23 | 0.22-0.30 | 0.46-0.65 |
| Straight afterwards, with the changes below | 0.12-0.13 | 0.21-0.25 | 0.50-0.58 |

- One figure's memory serves every feature of a tile, and the writer fills buffers that have room, with protozero's varints but without its nested builders. Short values are their own keys. The tiles stayed the same byte for byte, and zoom 14 went from 8.3 to 5.3 ms, in one run each.
- A column that has had 128 new values in a row is no longer looked up, since stores into that table were 5% of the profile. Douglas and Peucker's method works in place, where Boost's had 9%. Neither was timed apart.
- The slowest wide tiles were not overviews. Half of their profile was GEOS repairing polygons after rounding, presumably the main rivers, of up to 100,000 vertices. The worst of 417 took 72 ms. With long outlines simplified first it took 47 at 4 units,
  and 55 and 29 at 8, all on busy cores.

On a machine without compilers, the mix kept its latency gates in all twelve runs without and with overviews and an index, and the worst search p99 was 3.8 ms. So the tails above did not come again. Those runs had no disk.
A profile at 9,000 a second on 3 million features gave overviews about 5% and the index 1.5%. A third of the former is joining sketches.
One pair of 114 s at that rate on 8 million, on the busy machine, gave 6,051 operations a CPU-second without and 6,493 with, and a lag of 53 s.

## The first pyramid

A new layer in QGIS shows all of the map, and so waits for the whole pyramid. With 3 million features on three one-thread nodes and eight free cores, that took 8.7 CPU-seconds, of which 7.4 were on the three loops.
Half of all rows were read only to learn that a tile is too heavy: 686 such tiles of 4,400 rows each. Each row has three runs after a restart, in turn, unless it gives one figure.

| Step | Seconds |
| --- | --: |
| Before | 3.7-3.9 |
| Painting on other threads, four quarters at a time. One node led most of the shards in this run | 4.2 |
| And reading from the node's own replica | 2.0-2.5 |
| And a compact search in no order to tell a heavy tile | 1.5-2.0 |

- A count would be exact, but takes 130 ns a row and cannot stop early. At each of 14 levels that is more than the reads that it saves.
- Compact rows have no boxes, and dividing a heap of features that are larger than the tile would never end. So a sample of 64 plain rows must be mostly small.
- Drawing pyramids unasked, or as a browser lists a connection, would hide the wait and charge maps that nobody draws.

The price is paid during those seconds. Beside 6,000 operations a second, in three pairs, drawing took 3.8-4.7 s before and 1.8-2.3 after. Its worst second had a search p99 of 5-6 ms before and 6-13 after,
and a fix p99 of about 13 and 17-20. Single later seconds reached 35-72 ms with either build.

### Reading each row once

That left too little room under the 2 s of a first view in QGIS. The three loops were busy throughout, for 1.2 to 1.6 s each. They copied about 9 million rows to draw 3 million: a compact page of every tile to tell whether it is crowded,
and then the light ones again as plain rows. The crowded ones' pages also cost each node's cache leaves that another node would draw. Runs after a restart, in turn with the row above:

| Step | Runs | Seconds | Each loop, s | All threads, s |
| --- | --: | --: | --: | --: |
| Before | 9 | 1.42-1.84 | 1.2-1.7 | 6.4-7.9 |
| A light tile is drawn from its compact page, which another thread expands without checks or covers | 6 | 1.34-1.83 | 0.9-1.4 | 6.4-7.6 |
| That thread also weighs the rows, and deeper tiles go first | 3 | 1.39-1.48 | 0.9-1.1 | 6.3-7.1 |
| A crowded tile is told by the branches of its shards' trees (`EstimateRequest`) | 17 | 0.94-1.21 | 0.5-0.9 | 4.9-6.0 |
| Deeper tiles no longer go first. That gained nothing beyond the noise | 4 | 1.09-1.29 | | 5.5-6.1 |
| Eight quarters at a time in place of four, not kept | 4 | 0.98-1.11, and once 2.72 | | 5.5-6.6 |

We did not find the cause of that 2.72, in which the threads did little more work. PostGIS was being loaded on the same disk meanwhile. It did not come again in 20 later first drawings with four at a time.
All 584 overviews of the map were the same byte for byte before and after. The caches took 660 MB in place of 1,100.

An estimate may be stale or wrong, since it only chooses between two ways to the same picture. It leaves out rows in memory and leaves that are larger than the tile, and then the page decides as before.

On eight cores, 5.4 s of work cannot take under 0.7. Three fifths of it is now expanding, painting and joining, of which one node has a third more than the others by its lots.
Keeping sketches on disk would spare a restart all of it, but not a new map, and they would need a restore's and a deletion's care. It was not built.

## What is not solved

- A detailed tile costs a quarter of `ST_AsMVT` at zoom 16, and half or more at zoom 18. The aim was a fifth. At zoom 18 drawing was a fifth of the profile even before these changes, and the rest is the request, its search and the hop to the leader.
  Letting a follower answer a client that has a token, as for other searches, would spare the hop. It was not built.
- The mix loses 9% to overviews and an index at 8 million features on three cores. The aim was 5%. A round sketches again every quarter that any fix has touched, and every sheet above. Passing only the changed cells and shapes upwards would make that follow the fixes instead.
- Wide tiles took up to 94 ms beside the mix. The aim was 50. Weighing a tile by its longest outline too would give the slow ones a sheet, at the price of their freshness.
- At 8 million features the pyramid took 26 s to draw, and the slowest tile 45 ms. That was before the changes above.
- Nothing was measured on more than three nodes, or on the heavy map. Where canvases do not fit in memory, a changed quarter is drawn anew at several times the cost.
- Quarters are drawn anew after an operator's override, whose losses are in no feed (`TilesAfterAnOverride.*`).
