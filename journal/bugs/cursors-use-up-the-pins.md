# Cursors could use up the cluster's pins

- **Found by** reading the code. A merge then lost the fix, and an independent tester (a model) in the part record showed it on a real node, with searches by date.
- **Cause.** First pages share a pin only if they share a snapshot, and any reader may name a new one with each search. From 50,000 such pins nobody could pin a snapshot, and from 100,000 nobody could open a workspace.
- **Fix.** A node asks for no new cursor's pin while there are 10,000.
- **Test.** `Cursors.LeaveMostPinsToOthers`.
- **Cost.** Beyond that, a new cursor lasts only for the recent window, and then gets 410.
