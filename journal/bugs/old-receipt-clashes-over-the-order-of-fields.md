# An old receipt clashed over the order of fields

- **Found by** the project's own list of known issues.
- **It showed** as a 409 without cause, after a field had been cleared and set back, under a receipt older than the recent window.
- **Cause.** The field goes last, and a receipt has hashes of stored bytes. With the history gone, nothing showed that the versions are equal.
- **Fix.** The last one or two fields of each rewritten feature are tried in other places, until the receipt's hash comes out. A receipt of over 32 features has only a sum, so there one feature must account for the whole difference.
- **Test.** `tests/workspaces/test_reordered_fields.py`.
- **Cost.** Up to 256 orders for each of 32 features, and only where the commit would have been refused. Each may match by chance, so a changed answer passes once in 2^51 at worst, where it was 2^64.
  Repeating a search keeps up to 256 KB of its rewritten features.
- **Left.** Three fields of one feature, two of a feature with over 16 fields, two features of a large answer, and features over some kilobytes can still clash: `test_an_old_receipt_stands_after_many_fields_are_set_back`.
  A hash without the order of fields would need new data files and a second kind of receipt.
- **Dropped.** Fetching the features again for this. It would make a refusal wait for their homes.
