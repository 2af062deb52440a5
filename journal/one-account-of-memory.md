# One account of memory for every request

Pages, large bodies, syncs and lists of violations each reserved by a rule of their own, above thresholds of 256 KB to 4 MB. Everything beneath those, and every feature
that a write fetched, was free. Each thread could also pass its share twice over. Testers kept finding [the next route](bugs/requests-without-an-account.md).

| Option | Why, or why not |
| --- | --- |
| Count real allocations | Exact, but an allocation cannot wait, and seeds would not replay |
| Reserve the worst case beforehand | Cannot deadlock. But a one-line change may name 128 MB of features, so all writes would take turns |
| Reserve for the input in dispatch, and grow where rows are fetched | Chosen. No route can lack the first part |
| Put the bodies on their way in into the same budget | They come before the token is checked, and as slowly as their sender likes, so he could starve every page. They keep their own limit, which for large ones is now the node's |

Accounts that grow can all be waiting. So one at a time on each node has an overdraft, in order of arrival, and never waits again. That is also why a lone request succeeds in any memory.
Its bytes do not count against the budget, or one giant would stop every import. A commit gives back its features before it queues for one, since the commit that has the turn may need that memory.

The factors are rough: a body of 64 MiB with the most JSON took about 600 MB to parse, and the account takes 8 times. A URL's 32 is a guess from compiled filters.

## Numbers

Growth of one node with `--memory 128MB` and four threads, on four crowded cores, with the allocator giving memory back at once. These are the cases of `test_memory_account.py`.

| Case | Before, MB | After, MB |
| --- | --- | --- |
| 100 one-line changes to features of 8 MB | 871, 879 | 145, 35, 128, 46 |
| 60 bodies of 3.8 MB | 805, 868 | 281, 257, 288 |
| Ten syncs of 100,000 edits | 650 | 207, 217, 211 |

## What went wrong on the way

- At first a write fetched its features, dropped them if there was no room, and waited. The fetches alone still took 300 to 390 MB. From format 5 a leader withholds a row of over 256 KB and tells its size, which costs such a write a round trip.
- Half of what remained was the allocator's: each thread keeps what it has freed for two seconds. With its shipped settings the second case grows by 630 to 730 MB, where it grew by 1,258. Giving back every buffer of 1 MB at once halved that,
  but those are the buffers of ordinary pages, so the threshold is 40 MB. One arena for all threads helped two cases of three.
- A change without a key that had waited 4 s for memory got 503 for being too old. Its wait was counted twice.
- Writes that waited for a shard without a majority [kept their memory from healthy shards](bugs/stranded-writes-kept-the-memory.md).

`test_every_route_at_its_limits` found that three listings of one conflict over a feature of 16 MB took 840 MB, in copies that doubled, and that any route would parse 64 MiB of JSON on the loop.
Such texts are now sent in pieces, and a body that lists no features may take 4 MiB.

## Left

- The store copies a huge feature several times as it flushes and merges, on each thread, and no account pays for that. See `test_huge_features_are_stored_within_the_memory`.
- The catalogue's descriptions are outside `--memory`, as documented.
- Two leads did not repeat. With 32 and 64 MB, eleven kinds of lone transaction and landing all succeeded, also before this change. Making 87,000 to 99,000 accounts from 32 and from 600 clients
  failed nobody, and a bystander's longest wait was 0.1 and 0.2 s. Saving that catalogue still takes a turn of up to 0.2 s.
