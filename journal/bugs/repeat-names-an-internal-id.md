# The repeat of a keyed deletion named an internal id

- **Found by** an independent tester (a model), in the part core.
- **It showed** as a server's id in place of the client's, after the collection and a successor with server ids had been deleted, and then one with client ids.
- **Cause.** A deletion by id has one fingerprint under both kinds of ids. The first reading that found the record named the features.
- **Fix.** A reading that finds a commit, but is not that of the collections at its time, serves only if no other does.
- **Test.** `test_a_repeated_deletion_names_the_clients_id_after_successors_with_other_ids`.
- **Cost.** Such a repeat takes a few more reads.
