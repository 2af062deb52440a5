# A second copy of an export replaced the edit of the first

- **Found by** an independent tester (a model) of exports.
- **It showed** with status 0, where both shared one base and edited one field.
- **Cause.** Each row was judged alone, and such a row is what a second round gives.
- **Fix.** If the file lacks any edit or addition that an earlier import stored, it may be another copy, and every further change to a stored edit is a clash.
- **Test.** `test_a_copy_that_lacks_one_stored_edit_replaces_no_other`.
- **Cost.** Someone who takes one edit back and changes another gets two clashes.
- **Left.** A copy that changes every field that the first did has the bytes of a second round. Only writing into the user's file could tell them apart.
