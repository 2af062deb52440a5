# Zeros at the end of an export's base blocked every import

- **Found by:** an independent tester (a model) of files and GIS clients.
- **How it showed:** After a power cut, the base was "damaged or cut short" for good.
- **Cause:** A bad last block was forgiven only if it ran into the end of the file.
- **Fix:** It is also cut off if it ends in zeros and only zeros follow.
- **Test:** `test_an_import_may_be_killed_while_it_writes_to_the_base[zeros]`.
- **Cost:** None.
