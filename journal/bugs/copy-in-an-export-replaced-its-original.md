# A copy in an export replaced its original

- **Found by:** an independent tester (a model) of files and GIS clients.
- **How it showed:** In a file of over 16 MB, a copy at the end overwrote the feature, and the original was refused as the copy.
- **Cause:** The first record to be parsed got the id, and chunks are parsed side by side. The file's order would be no better, since programs sort rows.
- **Fix:** Import surveys the whole file first, and refuses every record of an id that comes twice.
- **Test:** `test_a_copy_does_not_replace_its_original_wherever_it_lies`.
- **Cost:** An edited export of over 16 MB is read twice, and a pipe of that size is copied to a temporary file.
