# A harmless override ended the pins and workspaces of an area lost long before

- **Found by** an independent tester (a model), on the redesigned override. No release has it.
- **How it showed.** After a power cut and `trust-disk`, a pin got 410 and a workspace 422, though both began after the loss.
- **Cause.** A ledger lists its lost keys for ever, without a time, and every mending tore their past up to the present.
- **Fix.** The shard that takes on the keys records the tear in the catalogue just before. The mending does so only for losses from before tears existed, in the first pass that compares the past.
- **Rejected.** Skipping keys that already have a tear: tears expire, and the same keys can be lost twice.
- **Test.** `Override.ALaterOneThatLosesNothingLeavesTheNewPastOfALostArea`.
- **Cost.** `accept-loss` waits for one command of the catalogue.
