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

**No node with 120 million records has been run.** Making them by real commits takes hours, and we have no tool that writes them directly.

## Costs

A replica has up to about a dozen more files, and a search passes over each. A record can outlive the window by two periods, which is harmless.
If the filters and upper branches together outgrow a quarter of the cache, a fix in a quiet shard reads some filters again.
