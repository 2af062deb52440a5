# A revived feature came back with other types

- **Found by** an independent tester (a model), who checked offline sync.
- **It showed** as the id 7 becoming "7", a line a multi-line, and 3 becoming 3.0.
- **Cause.** A row without a base had nothing to undo the layer's types by. So had a copy.
- **Fix.** The file records the feature that such a row was made from.
- **Test.** `test_a_revived_feature_and_a_copy_keep_their_types`.
- **Cost.** One more hidden table.
