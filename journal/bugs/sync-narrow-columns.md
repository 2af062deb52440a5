# A user's own column was not widened

- **Found by** an independent tester (a model), who checked offline sync.
- **It showed** as 5,000,000,000 becoming 705,032,704 when a point was moved.
- **Cause.** Every integer type counted as 64 bits, and a BLOB as text.
- **Fix.** Values are checked against the declared type, and a BLOB gets bytes.
- **Test.** `test_a_narrow_column_of_the_users_holds_what_colleagues_write`.
- **Cost.** None.
