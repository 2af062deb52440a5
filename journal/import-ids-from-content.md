# An import makes ids from the content

Where the server makes the ids, import looks for equal features before it stores any. Two imports at once both pass that look, and added every shared feature twice.
Only something that the commit checks can stop that. `bugs/import-adds-a-file-twice.md` weighs receipts, retry keys and a lock, and tells of the witness feature that only noticed some cases.

It also rejected ids from the content, as client-chosen ids, which cost a second copy of each feature. That was a wrong guess. A server-made id is the key of the first vertex and a random tag,
and the tag can as well be a hash. So the binary encoding has an insert that brings its id, and the commit's usual check for a taken id does the rest, also in a workspace that tracks nothing.

- Equal features within one input are all wanted, so the tag also counts how many came before. That takes a set of hashes in the importer.
- The loser of a race searches for what is there already, and sends the rest. Halving a refused batch would take 16,000 requests for 8,192 features.
- An upsert under that id would need no such search, but would undo any edit made since the first import. So it is an insert.
- A resumed run must repeat its requests exactly, so the value for `--resume` says whether the import has such ids. It has them only if every node knows format 4.

## What it costs

Seconds, as the median of three runs and their range. Roads have eight vertices and five fields. Three nodes and the client shared three cores of a machine with a load average of about 70.
The second series is the final program; the first lacks the last change below. Both have the export's base (`export-base.md`).

| Job | Roads | 0.3.0 | First series | 0.3.0 | Second series |
| --- | --- | --- | --- | --- | --- |
| Import GeoJSON | 1,000 | 0.063 (0.051-0.079) | 0.066 (0.056-0.085) | 0.068 (0.042-0.076) | 0.076 (0.063-0.081) |
| | 500,000 | 1.72 (1.47-1.74) | 2.05 (1.92-2.20) | 1.82 (1.69-1.92) | 2.39 (2.30-2.58) |
| With `--allow-duplicates` | 500,000 | 1.52 (1.34-1.54) | 1.44 (1.26-1.51) | 1.76 (1.68-1.99) | 1.46 (1.39-1.68) |
| Export GeoJSON | 1,000 | 0.045 (0.044-0.045) | 0.041 (0.038-0.046) | 0.045 (0.041-0.050) | 0.044 (0.039-0.075) |
| | 500,000 | 0.97 (0.90-1.07) | 0.97 (0.88-0.98) | 1.07 (0.98-1.09) | 1.14 (0.91-1.19) |
| `--upsert` of that export | 500,000 | 5.46 (4.80-5.59) | 3.19 (3.09-3.24) | 6.08 (5.24-6.25) | 3.34 (2.97-4.12) |
| Export GeoPackage | 60,000 | 2.70 (2.68-3.18) | 2.74 (2.52-2.94) | 2.93 (2.76-2.98) | 3.55 (2.86-3.87) |
| Import that | 60,000 | 1.38 (1.32-1.45) | 1.30 (1.21-1.37) | 1.39 (1.36-1.50) | 1.68 (1.40-1.89) |

The data is no larger: 122.4 MB in the shards either way, and 837,540 against 837,544 bytes in a compact page of 10,000.

The large import is the worst gap. The nodes take about 37% more CPU (1,122 against 817 samples). The largest part is the memtable's index of ids, which a random id never needed.
Parsing the first chunks while the shards are being cut, together with reserving a chunk's memory, took it from 2.62 (2.43-2.95) to 2.35 (2.26-2.65) in five alternating runs. The two were not timed apart.
A gap of up to 30% remains. Two further steps were not tried: guessing that the ids are free in place of the first look-up, since the votes check it anyway, and letting followers trust the leader that there is no row to replace.
