# Dates stayed wrong if the node that had guessed them stayed down

- **Found by** an independent tester (a model) of the fixes to dates.
- **Showed as** versions with a `time` 10 s early, after a shard's nodes had started apart with slow clocks and one of them had died.
- **Cause.** Only the first to lead kept the guess. The others took its word for a majority's.
- **Fix.** A host that has only a peer's word for the date, half a second after it got that, keeps it as a guess too.
- **Tests.** `Dates.AreTrueOrRefusedWhicheverNodeThatStartedApartStaysDown`.
- **Cost.** Two syncs on a host that starts while the catalogue is away.
- **Rejected.** A mark in the pings, which nodes of 0.4.0 would not send.
