# A new checkout vanished in a power cut

- **Found by** an independent tester (a model), who checked power cuts.
- **It showed** as a file that lay in a hidden folder afterwards.
- **Cause.** Its folder was not synced after the rename.
- **Fix.** It is.
- **Test.** `test_the_name_of_a_new_checkout_is_synced`.
- **Cost.** One fsync.
