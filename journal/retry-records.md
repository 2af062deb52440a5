# Retry records in files of their own

**Problem.** A week of Nordkart's fixes leaves 121 million retry records on a node, which is more than twice its features. They lay in the features' files. So each merge rewrote them,
their expiry rewrote the features too, and each fix looked for its new key in the index of every file.

## Options

| Option | Verdict |
| --- | --- |
| A third tier of the store, with its own memtable | Not built. Each checkpoint would write and sync one more file, and its format would change |
| A merge writes them to a second file, once it has 1,024 | Built. That file is an ordinary segment, so splits, copies, backups and older nodes need nothing new, and old data sorts itself as it is merged |
| Filters in each file's directory | Not built. Followers would hold them too, outside the budget: 150 MB a node |
| Filters as pages of the cache, kept like upper branches | Built. A leader of a third of the records needs 50 MB |

Such files are merged only within one period, and those of a past period become one. A period is a power of two of nanoseconds, so that its borders stay put as the horizon moves: 19.5 hours for a week's window.
A file that spans more than two periods, as a quiet shard's may, is cleaned up like any other.

## Figures

These are the bounds that `src/store/tests/retry_runs_test.cc` holds a simulated shard to, with 100 fixes an hour for up to nine days.

- Five days' records expire without a byte being read or written.
- The shard has at most 20 files, and at most a quarter more records than its window.
- After a restart and one look-up, fewer than 40 of 200 new keys read anything. Each of about ten filters passes one key in a hundred.

## A node with a week's records

Real commits would take an hour or more to make them. So a throwaway build ([the patch](retry-records-planting.patch), against d93f236f) put eight days' worth into the shards of `cold.py lean`, a period to a checkpoint, and backdated the catalogue's marks.
That took two minutes, and gave over 135 million records in 9 GB and 12,000 files. The map is cut at 75,000 features a shard, since a finer cut would have passed that machine's limit of 20,000 descriptors.

A build with the first version of [direct reads](direct-reads.md) then ran with `--retry-windows 191h 190h ... 168h`. [sizing.md](../docs/operating/sizing.md#eight-times-the-memory) has the figures. An operation cost 375 µs of the loop, against 426 to 524 in earlier runs on half the map without such records.
The 30 minutes missed the gates. Between minutes 15 and 16 requests took over 500 ms for 17 s, as did those of another cluster on other cores and in another control group, so that was the disk.
We did not keep the log of the last three minutes or each second's figures, so we cannot show that the disk caused every stall, nor how many records went. The files had shrunk by only 250 MB after 27 minutes.

### Whose stalls they are

`cold.py` now times a direct read and a sync of its own, outside the control group, and keeps them for each second beside the node's counters and the disk's.
In one run of three minutes at full size, on quiet cores, the window shrank from eight days to seven and 0.9 GB of files went. **It kept the gates:** search p99 7.1 ms and fix p99 18.2.

Six seconds had a search p99 above 50 ms. In five of them other programs wrote 160 to 500 MB and the node under 5, and the outside sync took 48 to 191 ms. The sixth had a turn of the loop of 29 ms, which we did not explain.
The node's largest burst is when it lets go of its oldest log file: 639 checkpoints in one second, which had a p99 of 48 ms, though others also wrote 300 MB in it. Dropping the records caused no slow second that we could tell.
So the disk's other users explain nearly all the stalls of this run. That they caused the 2 s of the long run is likely, and not shown.

A trap: the planting build changes the catalogue as it applies a tick, which another build does not replay. The node then believed other settings than its catalogue had, and each change of the window
was tried again for 8 s, which filled the log and gave turns of 160 ms. The patch now has the catalogue write a checkpoint.

## Costs

A replica has up to about a dozen more files, and a search passes over each. A record can outlive the window by two periods, which is harmless.
If the filters and upper branches together outgrow a quarter of the cache, a fix in a quiet shard reads some filters again.
