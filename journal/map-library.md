# The map page's library

## The problem

The page drew on a canvas of its own. It had no pinch, zoom buttons, scale or labels, could not add a vertex to a saved feature,
and projected every vertex again for each frame. Each of those is plumbing that a map library has.

## The candidates

Each drew 30,000 features (Liechtenstein's roads, rivers, buildings and named points, repeated side by side) on 840 by 800 pixels, in headless
Chromium 156 without a GPU. A figure is the median of five, for each of two runs. The host's 32 cores had a load of 60 to 80, so only large differences mean anything.

| | Leaflet 1.7.1, on canvas | OpenLayers 10.11 | MapLibre GL 6.24 |
| --- | --- | --- | --- |
| Replace all features, ms | 865, 908 | 1,140, 939 | 2,303, 1,584 |
| Draw another zoom, ms | 614, 435 | 447, 358 | 470, 348 |
| Editing vertices | A plug-in, which Debian lacks | Built in | A plug-in |
| Pinch, buttons, scale | Yes | Yes | Yes |
| Labels that avoid each other | No | Yes | Yes |
| Needs | | | WebGL and a worker |
| Licence | BSD | BSD | BSD |
| Source | Debian. npm has 1.9.4 | npm. Debian has only 2.13 | npm |
| Script, kB | 150 | 330, for the parts used | 1,580 |

The guess was that MapLibre would win on speed. It cuts new data into tiles first, and this page replaces its data after every move. A GPU would help its drawing, but
not that. The other two could not be told apart, so editing decided for OpenLayers. Leaflet would have kept the build on Debian's packages alone.
The trial was a scratch page, and was not kept.

## Packaging

| Option | Verdict |
| --- | --- |
| Commit the bundle | No: someone else's code in the history, and nothing ties it to its source |
| Serve the package's own `dist/ol.js` | No: 1,070 kB, with the raster decoders and their licences |
| `npm ci` from a lock file, without install scripts, then Debian's esbuild | Chosen. The licences are gathered from the packages that esbuild says it used |

Debian's `npm` conflicts with other builds of Node.js, so `scripts/install-packages` accepts any `npm` that it finds.

## What OpenLayers does that a database's editor must not

- Projecting a geometry there and back would move every vertex a little. Geometries stay in degrees, and only the view is projected.
- A new vertex gets the height 0. The page interpolates it along the edge.
- Dragging the end of a closed line opens it. The page moves all the vertices at that place.
- Pressing an edge adds a vertex, even without a drag. The page takes that back.
- The scale's bar slides to its new length for a quarter of a second, and is wrong meanwhile. A test caught it 3% off.

## The first view

The union of the collections' extents was the world whenever one was empty, and for a large map it showed the first 10,000 features in a corner.
The page now looks at features. Descending by counts would find the densest place exactly, but reads the whole map on each visit. The shards' own
counts and one page cost the same at any size. That was reasoned, not timed.
