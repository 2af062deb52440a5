# A number that was copied in an export became text

- **Found by** an independent tester (a model), and listed as a known issue of 0.6.0.
- **It showed** in a Shapefile whose column had `3` and `"12"`. A copy of the row with `3` was stored with `"3"`.
- **Cause.** A column had one rule for reading its cells, and some exported text looked like a number, so none was read as one.
- **Fix.** The base has each value as it was stored and as the file spells it. A new or changed cell with such a spelling is that value (`tools/bulk/copied_values.cc`).
  Where one spelling has two values, a new row takes that of the exported row with the same cells, or else at the same place.
- **Tests.** `tests/bulk/test_bulk_copied_values.py`.
- **Cost.** Up to two more passes over the base in memory.
- **Left.** A spelling with two values is text if it is pasted into an old row, or if the copy has both moved and been edited. Nothing in the file tells them apart.
