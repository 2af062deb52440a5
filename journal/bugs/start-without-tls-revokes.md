# One start without TLS revoked the node's certificate

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A node that had once been started without `--tls` was barred at its next ordinary start.

**Cause.** The catalogue took the missing certificate for a renewal.

**Fix.** Its leader keeps the known certificate when a heartbeat has none. No replicated rule changed.

**Test.** `LostTouch.AStartWithoutACertificateRevokesNone`.

**Cost.** None.
