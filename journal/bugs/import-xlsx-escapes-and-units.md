# Workbook import changed escaped text and numbers with units

Found by an independent tester (a model), checking the import fixes.

- **How it showed:** The text tile_x1024_y2048 lost its middle, and 12.5 in the format 0.00 USD became a date, with exit 0.
- **Cause:** openpyxl half unescapes shared strings, and the converter unescaped them again. Any d, m, y, h or s in a format was taken for a date.
- **Fix:** Shared strings are read as written and unescaped once. A format with digit places and no year is a number, and words that are not date codes are ignored.
- **Test:** `test_a_workbook_keeps_escaped_text_and_numbers_with_units` in tests/bulk/test_bulk_dialects.py.
- **Cost:** One function of openpyxl is replaced, which the test guards.
