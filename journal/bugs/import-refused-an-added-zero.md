# Import refused `150` mended to `0150`

**Found** by an independent tester (a model) of the fixes to files and GIS clients.

**Seen.** In CSV it was said to have lost digits, as was `1.10` for `1.1`.

**Cause.** Every spelling of the same number that ended in 0 was taken for a rounding.

**Fix.** Only those of an exponent, or of over 15 digits, are.

**Test.** `test_what_a_spreadsheet_makes_of_a_code_is_stored_only_on_request`.

**Cost.** None.
