# What outside input could do to a node

Every parser had tests with damaged input, and some had fuzz targets. Adding the missing targets, and then pushing a running
cluster to each stated limit, found these. None was the kind of fault that I had expected, which was memory errors.

| Found by | Fault | Remedy |
| --- | --- | --- |
| Fuzzing HTTP framing, in under 30 s | An empty chunked body whose last bytes arrive apart trips an assertion in Beast, and our builds keep assertions. Anyone who could connect could stop a node, without a token | Boost's assertions are off in the two libraries that use Beast. The target checks that every way of cutting the input gives the same requests |
| Reading, then fuzzing restores | Workspace rows of a backup were decoded on trust | Each row is checked by kind, in `verify` and again at the node |
| Fuzzing restores, after that | Rows that are each sound can contradict each other: an edit without its image | The two readers that assumed both now check. Pairing rows in `verify` lost, because a node sees one page at a time and must not depend on its client |
| A 10 MB text and `LIKE '%aaa...b'` | Matching was text times pattern. One such search took a shard away for 8 s, and 300 in one filter held a node for 150 s | Shift-and matching, properties unpacked once, and at most 64 passes: 0.09 s, and 2.9 s for the worst filter that is still allowed |
| 60 MB of `0,0,0` | Parsing took the node to 860 MB, with `--memory 512MB` | Marks that open a value are counted first. Counting only commas, my first try, still let nested brackets take 846 MB. The worst that I can now make takes about 400 |
| 100 searches for that feature at its leader | All waited for one round of confirmation, and then held their answers at once: 736 MB | After 32 MB in a turn of the loop, a shard's searches go one at a time: 219 MB |

The existing test that cut requests into single bytes had missed the first, because its chunked body was not empty.

A fuzzer cannot guess a checksum or a signature, so the targets for backups, frames and tokens build a sound input and let
the fuzzer damage it behind those. The one for restores runs a simulated node and then uses the restored workspace, at only
80 inputs a second, but it is the only one that could find contradictions between rows.

What remains is the 2.9 s: a filter's cost is still passes times the size of a feature, and a loop cannot be interrupted
inside one feature. A budget that fails the search would bound it, but the same predicate also decides clashes at commit,
where there is no one to fail.
