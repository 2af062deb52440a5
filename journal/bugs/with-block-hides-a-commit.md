# A `with` block said that nothing was written of a commit that had landed

- **Found by** an independent tester (a model), who checked the clients.
- **It showed** as a well that was stored twice after an outage.
- **Cause.** The error of releasing the block's pin replaced `OutcomeUnknown`.
- **Fix.** That failure is a warning.
- **Test.** `test_a_pin_that_cannot_be_released_does_not_hide_a_commit`.
- **Cost.** None. The pin stayed until it expired before, too.
