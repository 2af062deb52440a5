# A pin was made after its client had hung up

**Found by** the developers. The manual listed it as a limit.

**Cause.** Making a pin did not pass on the [allowance of a change without a key](unkeyed-change-ends-late.md).

**Fix.** It does.

**Test.** `LatePin.*`.

**Cost.** In a large cluster such a pin goes straight to the catalogue's leader, as a keyed one does, and not through the relays.

**Left.** A workspace can still be opened late (`OpenLateWorkspace.*`), and holds, splits, overrides, joins, backups and restores have no bound. A late pin or workspace has a new id, and so undoes nothing.
