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
| **A pyramid in memory, spread over the hosts** | Chosen. It adds one message and nothing to a shard, a log or a backup. The router already finds a keeper and its successor. A lost sheet is drawn again from its four quarters |

The price is a first request that waits for the pyramid, also after a restart of every node. Keeping pyramids for every collection unasked would have charged the maps that use no tiles.

The pyramid is only as deep as the map is dense. A tile under 1.5 MB is drawn on request at any zoom, so a small map never lags, and shows its workspaces everywhere.
Filters are applied after the read, since one that matches little would make the read unbounded.

Rounds go from the top down. With sheets that each renew themselves, lag would add up over fourteen levels.

## What a picture is

Sampling features leaves holes where the map is sparse, and tiles of different density do not match. So every feature counts: as a simplified shape, or by marking cells of about a pixel.
A shape that reaches far beyond its tile is cut with a margin, and its pieces are united above, or a lake would show the seams of the tiles below.

Debian has neither vtzero nor wagyu. GEOS, which was there already, clips and repairs; Boost.Geometry simplifies; protozero encodes.

## Measured
