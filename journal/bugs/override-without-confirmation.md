# The HTTP route for an override needed no confirmation

**Found by** a review of the promises (a model), as a known bug.

**How it showed.** An empty `POST /cluster/nodes/{n}/trust-disk` could lose commits, while the command demanded `--accept-loss`.

**Cause.** Only the command checked.

**Fix.** The route refuses with 400 unless its body is `{"acceptLoss": true}`.

**Test.** `RecoveryOfThree.AnOverrideMustAcceptTheLoss`.

**Cost.** Programs that call the route must send the body, and the `varde admin trust-disk` of 0.2.0 is refused by a newer node.
