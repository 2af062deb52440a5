# From the socket to the shard and back

Of a binary search's CPU, the kernel took 30%, finding and writing rows 37%, and all that lies between 33%: HTTP, routing, coordination and signing. That is a profile of 0.3.0,
where a search made 70 allocations, about 29 of them for coroutine frames, and no function of that third had much over 1%. A prototype with a second, short path had taken 16% off the mix, and 6% more with another parser.
We wanted that gain with each rule written once, and **got a little over half of it**.

## What was built

| Step | What it changes |
| --- | --- |
| "Pass results along more cheaply" | `Result` is a bare union, since a `std::variant`'s moves went through tables. `Accept` is read once, not eleven times. `Soon<T>` is a value or a task |
| "Make the HTTP layer leaner, and its framing strict" | A request is parsed into the memory of an earlier one, and passed on by reference. A write that fits is a plain call, and waking a connection allocates nothing |
| "Search one shard with fewer frames and copies" | Accounts, the collection, compiling, choosing the time and admission are plain functions that return a task only if they must wait. A shard on the coordinator's host uses its predicate. One shard is awaited without `all()`. The cluster's name is no longer hashed for each request |

The waiting form of admission calls the same `Leader::hindrance` as the first try, so there is no slow copy. About 14 frames remain: they hold the state that a wait would need.
A path with none would have to keep that state by hand, or start again on a second path.

For each search under Callgrind, on one node with 60,000 features, where four in five searches had no token:

| After | Allocations | Clock reads | Instructions, without rows and SHA-256 | Misses of the first instruction cache, without rows |
| --- | --: | --: | --: | --: |
| 0.3.0 | 70 | 25 | Spoilt by a merge | Likewise |
| The first step | 62 | 22 | 55,400 | 3,120 |
| All three | 37 | 14 | 45,200 | 2,420 |

## What it gained

Microseconds of server CPU an operation, in three runs of 7 s with answers checked. Five clusters of three one-thread nodes and a million features ran side by side on an otherwise quiet 32-vCPU VM, so every
core's sibling was busy and all figures are high. They are of the plain build, without long edits. The last two steps were timed together, and the first not at all.

| | Searches, 96 clients | The mix, 96 clients | The mix at 24,000 a second |
| --- | --- | --- | --- |
| After the first step | 69, 63, 76 | 116, 107, 118 | 121, 115, 115 |
| **After all three** | 61, 62, 68 | 100, 95, 102 | 110, 109, 109 |
| And reading all of a turn's requests first | 57, 62, 65 | 106, 97, 100 | 115, 105, 108 |
| And two more stages, before and after the shard | 59, 60, 64 | 102, 83, 101 | 114, 110, 108 |
| After all three, with TLS and an account | 91, 81, 99 | 140, 117, 136 | Overloaded |

**Stages lost.** A search runs through about 150 KB of code, so we let a turn's requests pass each part together. That gave searches 3 to 6% at saturation, and the mix nothing at a fixed rate.
"Lend a busy lane's connections, and read a turn's requests first" has the first stage; the other two were the same wait in `Searcher::in_steps` and `find_page`.

A larger thread cache in jemalloc, collected less often, took its share of the profile from 3.1% to 2.5% in one run. That is not worth the memory.

## What is left

In a later profile the kernel has 39%, rows 30% and the path 30%. The allocator is 3% of all, signing and encoding tokens about 4%, parsing HTTP 2%, and nothing else of the path much over 1%. The floor of 19 microseconds is far off.

## The parser stays

Beast itself is 1.1 to 1.4% of a search, so the prototype's 6% must have come mostly from the layer around its parser. Debian 12 has picohttpparser only inside the H2O library and without its header, and llhttp only as the
C source of 8.1.0 in a Node.js package. Neither was timed.

Reading Beast's source showed that it is lenient where a proxy may not be. It took nine of the twelve requests of `RefusesWhatAProxyMightFrameOtherwise`: folded lines, repeated lengths, two hosts,
chunks in HTTP/1.0, and `gzip, chunked` with the gzip left on. They are refused now. The fuzzer checks each request's end against a plain reading of its head, and a used parser against a new one. It found nothing in 1.5 million inputs.

## TLS

TLS adds 23 to 40% to the mix above, and the aim was 25%. OpenSSL 3.0's two libraries are 17.5% of a search's profile, of which the cipher itself seems to be under 7, going by addresses in a library without symbols.
The same program with OpenSSL 3.6 had 12.3%, in one run. Sealing records ourselves could save most of the rest, and is still not worth owning. This kernel has no TLS of its own.
