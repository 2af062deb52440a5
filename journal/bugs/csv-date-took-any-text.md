# A CSV date column garbled what was no date

- **Found by:** an independent tester (a model) of files and GIS clients.
- **How it showed:** `4 Mar 2021` was stored as `4TMar 2021`.
- **Cause:** The reader replaced the first space and checked nothing.
- **Fix:** The result must be ISO 8601, and in an export have the form that was exported.
- **Test:** `test_dates_in_a_spreadsheets_spelling_are_refused`.
- **Cost:** Such rows are refused.
