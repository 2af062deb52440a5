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

## Coding once

With coded leaves, flushing was 35% of a load, and half of that was coding the same rows on three replicas. So the leader now codes a large part before it votes, and
the entry carries coded rows and their dictionary. Replicas keep them coded in memory. A flush still sorts them, and copies each with its codes translated to the file's own.

That avoids all three objections above. A coded row has no timestamp, the files are as well packed as before, and the log remains the only way to become durable.
Votes, rules, receipts and the feed see plain rows as ever. Shipping whole leaves would also spare replicas the sort, but a file of joined batches would not be in the order that merges count on.

Server CPU seconds for 3 million features, until the load had ended and until its flushes had. Rivals ran at the same time on the same three cores, at load averages of 39 to 60.

| | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| `edefaf9` | 31.5; 34.1 | 25.7; 29.7 | 20.3; 22.5 | 24.0; 28.2 | 18.1; 20.8 |
| The log past the page cache, reading ahead, radix sorts and quicker varints | 22.5; 26.8 | 22.0; 25.1 | 17.1; 18.9 | | |
| And coding once | 19.9; 22.9 | 18.8; 20.8 | 14.8; 16.6 | 16.7; 18.5 | 14.1; 15.3 |

That is 22 to 37% less. Coding once gave 12 to 17% by itself. Four times PostGIS needs 45% less, so the target is still missed. A search's mean reply stayed at 11.3 KB.

The changes in the second row were not timed apart. `O_DIRECT` is the largest: the log's thread fell from 15% of the profile to 5%. It had lost before, but on this machine a new page of the cache is dear, and varies: in loads of
600,000 features that row gained only 3 to 7%. Radix sorting takes 12 ns a row, against 31 for pdqsort and 43 for spreadsort.

| What lost | Result |
| --- | --- |
| Batches of 1,024 features, which fit the processor's cache | 13% more CPU during the load, and 2% in all |
| jemalloc keeping freed memory for 20 s | 2 to 4% less, which is not worth the memory |
| Huge pages for the heap | 13 to 14% more |

What is left is spread out: reading and checking the request 9%, coding 8%, applying 10%, flushing 14% and writing its files up to 16%, and page faults 7%.
