# A checkout beside QGIS

Testers found six ways in which QGIS and a sync together changed values that nobody had touched, or overwrote a colleague. They have two causes.

## A sync while a layer is being edited

QGIS keeps unsaved edits in memory, and they rest on the rows and the column types as it read them.

| Option | For and against |
| --- | --- |
| Write the rows, keep their former bases, and let a later edit of such a field clash | It clashes falsely if the user did reload, and helps neither with deleted rows nor with types |
| Refuse to sync | Saved edits would wait for no reason |
| Send, but only hold what comes in for existing rows | Chosen. The ledger did that already for rows with unsent edits, so every edit keeps its true base |

Only the last was built. It needs to know that a program is editing. A probe of QGIS 3.44 showed that the file is in WAL mode exactly from
`startEditing()` until editing stops, also across saves, and that QGIS reads the column types anew when editing starts. So before each transaction a sync tries to leave
WAL mode, which SQLite refuses while another connection uses the log, and inside the transaction it looks at the mode. A crashed QGIS thus holds nothing up.

A program that edits with a rollback journal, as GDAL does, holds no lock between its transactions, and cannot be seen.

## Values that QGIS converts

Until now each of QGIS's respellings had a rule that saw through it. That cannot work for a null in place of a scalar, or for a time that is shifted by an unknown zone:
a user could have entered either. So a checkout no longer has the types that invite it. JSON and times without a zone are plain text, which QGIS leaves alone. The price is the
map and calendar widgets for those fields.

Files from 0.4.0 have those types, and may have been merged in already. Sending such a change could destroy a value, ignoring it could lose an edit, and refusing it
would leave no way to make it on purpose. So the sync undoes it in the file, names it, sends nothing and retypes the column. After that the same edit is unambiguous.
