# Pins ran out while a restore was under way

- **Found by** an independent tester (a model), in the operator's tools.
- **Showed as** a restore that was interrupted, run again, and ended with status 0 without a pin that it listed.
- **Cause.** A restored pin's lifetime began with the restore, when nobody can renew it.
- **Fix.** From format 3 it begins when the restore ends. An abandoned restore so keeps its pins, on a cluster that serves nothing.
- **Test.** `CatalogStateTest.ARestoredPinDoesNotAgeBeforeTheRestoreHasEnded`, which fails without the fix.
