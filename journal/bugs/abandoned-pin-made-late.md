# A pin or a workspace was made after its client had hung up

**Found by** the developers. The manual listed it as a limit.

**Cause.** Neither passed on the [allowance of a change without a key](unkeyed-change-ends-late.md).

**Fix.** Both do.

**Tests.** `LatePin.*`, `LateWorkspace.*`.

**Cost.** In a large cluster such a pin goes straight to the catalogue's leader, as a keyed one does, and not through the relays.

**Left.** Reverts, holds, splits, overrides, joins, backups and restores have no bound once they have begun.
