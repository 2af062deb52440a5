# A reference was taken for a generated UUID

- **Found by** an independent tester (a model).
- **It showed** as a random UUID in the parent field of a second child.
- **Cause.** Every read-only field of the format `uuid` was generated, also one that the schema marks as a reference.
- **Fix.** Such a mark rules that out. A field in `references` was already refused.
- **Test.** `test_a_reference_is_not_taken_for_a_generated_uuid`.
- **Cost.** None. A schema that 0.6.0 stored must be sent again, and its unique key dropped.
