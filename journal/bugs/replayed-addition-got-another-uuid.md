# A replayed addition got another UUID

- **Found by:** an independent tester (a model) of restores.
- **How it showed:** An edit had taken its row out of the checkout's filter before the restore.
- **Cause:** The UUID was read only from the row.
- **Fix:** Without a row, it is read from the base of the feature's last edit. An addition with neither is a known issue.
- **Test:** `test_an_addition_that_an_edit_took_out_of_the_file_keeps_its_uuid`.
- **Cost:** None known.
