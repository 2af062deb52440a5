# Thousands of long groups took gigabytes

- **Found by** an independent tester (a model), as a lead.
- **It showed** as 1.8 GB and a stall of 3 s for 9,900 groups of 16 KB.
- **Cause.** Each account and group had a limit, and their sum had none. Every node holds them all, and encodes them in one step. A listing copied them.
- **Fix.** Those of over 1 KB may take 256 MiB together, counted as they lie in memory. One that does not grow is never refused, and a restore takes what its backup has. A listing copies only the names.
- **Test.** `test_long_grants_have_a_limit_together`.
- **Cost.** A new limit, which about 50,000 accounts reach if each names 100 collections by itself. A host sums them anew only once the editions since its last sum could have used up the rest.
- **Failed.** The first limit was 32 MiB, summed for each account. It refused 40,000 tablets with 70 collections each, which 0.4.0 took, and a tester's script that makes them no longer ended in four minutes. It takes 41 s now, backup and restore included.
- **Rejected.** Sharing and saving them apart, as descriptions are: that changes the catalogue's image, for lists that a group makes needless.
