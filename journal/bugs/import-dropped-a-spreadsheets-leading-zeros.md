# Import dropped the leading zeros that a spreadsheet shows

- **Found by:** an independent tester (a model), in the part on import's formats.
- **How it showed:** The postcode 0301, a number with the format `0000`, was stored as 301.
- **Cause:** Formats were read only to tell dates from numbers.
- **Fix:** If any cell of a column shows a leading zero, the column's whole numbers are text, with a note. Other columns are as before.
- **Test:** The last two tests of `tests/bulk/test_bulk_as_written.py`.
- **Cost:** Such a column changes its type from earlier imports, and stays numeric in a file where no value needs a zero.
