# A script saved rows that it had read before a sync

- **Found by** a developer, while fixing the same fault for QGIS.
- **It showed** as a colleague's value going back without a clash, when GDAL saved another field of that row.
- **Cause.** GDAL writes every cell of a row, and without WAL mode a sync did not notice the program.
- **Fix.** On Linux, a file that another program has open for writing counts as being edited. Everywhere, a sync records the values that it replaces, and a trigger the rows that are saved whole. Such a row that brings one back clashes. So do the features that a rewritten layer lacks or has again.
- **Test.** `test_sync_old_rows.py`.
- **Cost.** Each transaction of a sync lists the machine's descriptors, which took 60 ms for 4,500 in one run. Setting a value back through GDAL within 7 days needs `--mine`. Replaced values stay in the file that long.
- **Rejected.** A version in each row would be exact, but is a visible column, which 0.4.0 would store as a property. A lease needs a descriptor, whose closing drops SQLite's locks.
- **Left.** A program that is not seen to have the file open, and itself edits the very field that came in, is like a user who has not looked.
