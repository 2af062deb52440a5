# Bulk load

## The problem

Loading 3 million features into three nodes on three cores took 10 s and 23 s of server CPU. The target was a quarter of
PostGIS's time. An import is ordinary transactions, so the question was whether it needs a path of its own.

The profile said that most of the time was not in the design but in waste along it:

| Share | Cause | Change |
| --: | --- | --- |
| 27% | `Feature::validate` parsed each feature and encoded it afresh, to compare | One pass that accepts plain features. The rest take the old way, which also words the errors. Now 6% |
| 9% | Filling memtables, much of it a hash of ids that nobody asked | It is built at the first look-up. Now 4% of less |
| 8% | A message's buffer grew, and was copied, as it was encoded | Count, then write |
| 1.2 s | Waiting for leaders to spread | Only where replicas must move too |
| A quarter of the page faults | jemalloc gave buffers above 8 MB back at once | It keeps them |

The quick check is a second statement of what is valid, so it may only err towards "not plain". A test damages plain
features hundreds of thousands of times, and demands that the full check accept whatever the quick one does.

## Result

Three alternating runs on a shared machine, with the generator on three other cores:

| | Seconds | Server CPU, seconds |
| --- | --- | --- |
| `b268c57` | 10.3, 9.9, 10.0 | 23.5, 23.7, 22.7 |
| After | 5.5, 5.7, 6.0 | 14.0, 14.8, 15.3 |

PostGIS took 14.4 s there, and 17.6 s under more noise: 2.5 and 2.7 times as long as Varde in those runs. That misses the target.
The three cores are now about 85% busy. Flushing is 30% of their work, half of it LZ4. Reading and planning the request is
25%, copies and the network 20%, applying 11% and the log's thread 9%.

## What lost

| Option | Result |
| --- | --- |
| Faster LZ4 | Acceleration 3 flushes in 0.57 µs a row instead of 0.61, and makes files 7% larger. At 8 it is 0.51 µs and 24% |
| Large batches of the log written with `O_DIRECT` | Alone, a tenth of the CPU or less. In the load it saved 0.4 of 14.5 CPU-seconds, and 1% of the time |
| 16 loading threads instead of 6 | 7.2, 7.5 and 7.2 s against 7.0, 7.5 and 7.5, on another machine |

## Not built: shipping packed leaves

Every replica sorts and compresses the same rows. If the leader packed each batch once and replicas only copied leaves,
the profile suggests about 9 CPU-seconds, which is what the target needs. Three things stood against it.

- A leaf holds its rows' timestamps, and most batches span shards, so the leader does not know theirs when it votes.
- A batch is a fifteenth of a shard. Merging such files costs more than one flush does now. Joining their leaves without
  a merge is cheap, but from an unsorted file it makes a tree whose leaves all overlap, and searches would pay for ever.
- Sorting the whole input first avoids both, but needs scratch space the size of the input, and a second way for rows
  to become durable, beside the log.

The last is the design to try if the load's time comes to matter more than that.

A later profile of 3 million features, before leaves were coded, gave flushing 27%, applying 11%, the log's thread 10% and the network 9%. From that we estimate that shipping files
would save a third of the CPU, where the target needs nearly half. It is still not built.
