# A repeated opening of a workspace took the base of a failed try

- **Found by** an independent tester (a model). 0.5.0 did not have it.
- **Effect.** An opening with a key got 503 after it had made its pin. The client committed a change and repeated the opening. The workspace lacked that commit: its base could be a minute old.
- **Cause.** To spare a slow catalogue, tries shared a pin whenever it was not older than the session's token. Without a token that was always so.
- **Fix.** A repeat that finds an earlier pin looks whether that try has opened, and if so answers without a pin. Otherwise it opens at a fresh base under a new id, and the old pin is released as an orphan.
- **Test.** `Opening.ThatIsRepeatedAfterAFailedTryHasEveryAcknowledgedCommit`. The tests of [the courier](../courier.md), which count the catalogue's entries, are unchanged.
- **Cost.** Each repeat after a try that pinned and failed makes another pin.
- **Not used.** Keeping the shared id and pinning again under it would leave the older pin for as long as the workspace is open.
