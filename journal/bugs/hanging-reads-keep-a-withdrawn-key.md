# A withdrawn key stayed valid while a lone node's reads hung

- **Found by** an independent tester (a model), as a lead from reading the code.
- **Shows as** 200 for a token whose key the provider has withdrawn, until the reads return. It takes 16 reads that hang on one thread, and no other node to take over the catalogue.
- **Cause.** The keys are fetched on the threads that read the disk for searches.
- **Rejected.** The two threads for costly work also read files and check signatures, and a silent provider would hold one for seconds. The log's thread would hold up commits.
- **Fix.** They are fetched as `Work::remote`, which has threads of its own. That costs one more thread where sign-on is used.
- **Test.** `test_a_withdrawn_key_ends_while_a_lone_nodes_reads_hang`, which fails without the fix. It lets only the reads of searches hang. When all reads did, the event loop soon hung too, and answered nobody.
