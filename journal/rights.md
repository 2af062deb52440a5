# Rights and sign-on

**Problem.** Three roles covered everything, so any of 40,000 tablets could rewrite the country, with a token that never expired. Two studies of 0.3.0 named that as a reason not to deploy.

## Where rights are checked

| Question | Chosen | Instead of |
| --- | --- | --- |
| Who checks an area? | The coordinator, in `check_write`, on the versions that it has read for the commit anyway. The commit depends on those, so a move in between makes it plan again | The API layer, which has no old geometry and five ways in. Or the shards, which would need grants in every vote |
| A workspace | Each write, and again all changes for whoever approves or lands it, and each merge | Only each write. A handover, a narrowed group or a merge with a moved feature would then pass |
| Hiding | The three functions that look a collection up, so a new route inherits it. A new route without a collection in its path needs its role on everything, until it is listed | A filter in each route |
| The issuer's keys | In the catalogue | In each node's memory, where a restart during the provider's outage would shut everyone out |
| JWT library | cjose: two Debian packages, on the OpenSSL that is linked already | Rhonabwy, for which it was first written: 16 packages. It has EdDSA, which cjose lacks |

The checker's promise "rights" races an editor against a move. With the check of merges taken out, it objected in 3 of 27 seeds.

## What the tests found

- `GET /commits/{id}` gave a limited reader 404 for every commit of one feature. Such a commit has no stamp, only a note, and notes name no collection. It now finds the commit's collections first.
- A keyed repeat after a loss of rights got 403 or 404, and clients took that for the result of a request that had been committed. Such refusals now have `WWW-Authenticate`.

Reading found three more: an archive's copies of pins counted towards a reader's quota, a line break in a user claim would have named a second author, and a 503 quoted a hidden neighbour.

## The cost of many tokens

Each thread keeps a hash table from a token's digest to its caller, and callers with equal grants share them. Any change of rights empties it; checked signatures are kept apart, and stay.

A JWT's first check took 128-183 us of CPU while it imported the key each time, and takes 81-111 us with keys imported once (three alternating runs of 3,000 RS256 tokens, the first pass less the second).
With tokens of five minutes, 40,000 users and three threads that see each, that is 0.04 cores, by arithmetic.

All on a shared 32-vCPU VM at a load of 30-50, with 1M features, three nodes with TLS, 350 groups with an area each, and no long edits. The build still imported the key each time.

| Method | 40,000 accounts against one | 40,000 JWTs against one |
| --- | --- | --- |
| By turns, 11 runs of 3 s, loss of operations per CPU-second | Median 2.5%, from -62% to 40% | 9.3%, from -15% to 29%. Many tokens were still new to their node |
| Likewise 3 runs of 5 s, under `perf` | 20.7-20.9%, with many tokens still new | -1.8% to 4.5% |
| Share of the functions that check rights, in those runs | 2.9%, 2.1% and 1.4% as the table filled, against 0.5% | 0.8-1.0% against 0.3-0.5% |
| Two clusters at once on the same cores at 4,000 a second, every token seen before, five pairs of runs with parts swapped: more CPU | Median -0.9%, from -7.6% to 5.3% | 7.9%, from -8.3% to 15.0% |

I had expected the last method to cancel the noise, and it does not do so to 3%. The three runs at 21% did not recur with it, and the profile does not explain them, nor the JWTs' 7.9%: once seen,
both kinds take the same path. So the target of 3% is met by the accounts' median and by the profile, and missed by the JWTs' median. It needs a run on a quiet machine.
