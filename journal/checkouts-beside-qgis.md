# A checkout beside QGIS

Testers found six ways in which QGIS and a sync together changed values that nobody had touched, or overwrote a colleague. They have two causes.

## A sync while a layer is being edited

QGIS keeps unsaved edits in memory, and they rest on the rows and the column types as it read them.

| Option | For and against |
| --- | --- |
| Refuse to sync | Saved edits would wait for no reason |
| Send, but only hold what comes in for existing rows | Built first. Every edit keeps its true base, but it needs to know exactly when editing stops |
| Write the values, note which, and let a later edit of one clash | Chosen. It clashes needlessly if the user did reload. It helps neither with deleted rows nor with types, so those are still held |

A probe of QGIS 3.44 with one layer showed that the file is in WAL mode exactly from
`startEditing()` until editing stops, also across saves, and that QGIS reads the column types anew when editing starts. So before each transaction a sync tries to leave
WAL mode, which SQLite refuses while another connection uses the log, and inside the transaction it looks at the mode. A crashed QGIS thus holds nothing up.

That probe misled us. With two layers loaded, QGIS stays in WAL mode until both are closed, so colleagues' changes never came in. A second probe found the same
locks, header and descriptors before and after the next `startEditing()`. WAL mode thus means only that there may be unsaved edits, and must not keep changes out.

The client lists such a clash by itself. Sending the former value as the base would not do: an edit back to that value would count as none, and be lost.

A third probe read the descriptors' flags, which do show the end of editing [in some cases](bugs/sync-held-deletions-after-editing.md).
They also show [a program with a rollback journal](bugs/sync-beneath-a-script.md), which holds no lock between its transactions.

## Values that QGIS converts

Until now each of QGIS's respellings had a rule that saw through it. That cannot work for a null in place of a scalar, or for a time that is shifted by an unknown zone:
a user could have entered either. So a checkout no longer has the types that invite it. JSON and times without a zone are plain text, which QGIS leaves alone. A column's description says that it holds JSON, and follows it when it is renamed. The price is the
map and calendar widgets for those fields.

Files from 0.4.0 have those types, and may have been merged in already. Sending such a change could destroy a value, ignoring it could lose an edit, and refusing it
would leave no way to make it on purpose. So the sync undoes it in the file, names it, sends nothing and retypes the column. After that the same edit is unambiguous.
