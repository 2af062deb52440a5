# An export that was renamed or zipped lost its base in silence

- **Found by:** an independent tester (a model) of files and GIS clients.
- **How it showed:** Every feature got the format's cut names and lost types, with exit status 0.
- **Cause:** Without a base, import took every record for edited in all its fields.
- **Fix:** A converted file with etags and no base is refused, with the name that the base must have.
- **Test:** `test_a_table_is_not_imported_apart_from_its_base`.
- **Cost:** Such a file needs its base copied, or `--overwrite-all`.
- **Rejected:** Looking for the base inside an archive. Import must write to it.
