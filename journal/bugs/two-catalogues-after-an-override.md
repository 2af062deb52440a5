# After an override the cluster had two catalogues, and gave out ids twice

**Found by** an independent tester (a model), on disks, and by a design review.

**How it showed.** Two of the catalogue's three disks were lost and overruled. A node that joined afterwards showed rivers in `lakes`, and a new collection
showed the rows of a lost one. `varde status` said that all was well.

**Cause.** The override rolled the catalogue's log back, but not the hosts' caches or the shards' fences, which know a state only by its number.

**Fix.** A leader that finds an overruled voter answers nobody until it has logged `Resume` (`catalog/state/resumption.h`). That adopts the newest cache that any host has,
which holds only committed commands, so usually nothing is lost. Then the edition, the revision and the ids of nodes and collections leap, and the journal is emptied,
so that every cache takes a whole image. Skipped collections count as deleted. A shard drops a collection's rows only if the catalogue's view also has it deleted.

**Tests.** `RecoveryOfThree.TheCatalogueKeepsWhatOnlyACacheHas` and `ACacheThatWasAwayGivesUpTheLostCommands` in `testing/sim/tests/recovery_test.cc`.

**Cost.** A command of format 3. The first election after an override takes up to 2 s longer if a node is down. Node ids leap by 100, also after an override that lost nothing.

**Rejected.** Leaping alone would revive revoked tokens and deleted collections. Leaping whenever a cache is ahead of the leader would let a catalogue that old images have revived overwrite the true one's caches.

**Left.** An override is known only while an overruled process runs. If all of them stop before `Resume` is logged, a second or two after the election, it is never logged.

That is closed: the catalogue's replicas store the override with their ballots, and pass it on with their messages, until `Resume` is applied. Before format 3, a leader that a cache is ahead of waits until every node's program
is upgraded, and then raises the format. Any other leaps when the format rises. The command is refused while one of the catalogue's nodes runs 0.2.0. Tests: `AnOverrideOutlastsTheProcessesThatGotIt`, `RecoveryInAnUpgrade.*` and
`test_an_override_waits_until_the_catalogues_nodes_are_upgraded`. A node that was down during such an override can show another map until the upgrade ends.
