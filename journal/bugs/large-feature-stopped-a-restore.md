# One large feature over many shards made a sound backup impossible to restore

- **Found by** an independent tester (a model), in the operator's tools.
- **Showed as** a restore of 4 MB that never ended, with 2 GB a node under `--memory 256MB`. The map had a 4 MB polygon over 120 shards.
- **Cause.** The whole feature went through the log of every shard under it, and was made a stub only there. All shares of a page were sent at once, and one refusal for overload began the page again.
- **Fix.** Stubs are made before sending, by the rule that commits use. A page goes in waves of 8 MiB, and a shard without room is waited for. The tester's restore now takes 1 s and 60 MB.
- **Test.** `test_a_large_feature_over_many_shards_is_restored_in_little_memory`, which takes 1.06 GB without the fix.
- **Cost.** A set of cells for each restored version; not timed.
