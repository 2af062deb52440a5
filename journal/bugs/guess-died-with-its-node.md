# Commits stayed misdated when the node that had guessed the date never returned

- **Found by** an independent tester (a model) of the fixes to dates.
- **Showed as** a wrong `time`, and wrong maps by date with 200, after the nodes had met a majority. A shard's nodes had started apart with slow clocks, the one that guessed died, and the two that had taken its word rebooted.
- **Cause.** A peer's word could not be checked after a reboot, and was dropped. A host could not tell a word that came from a majority from one that came from a guess.
- **Fix.** A clock's reading says whether it rests on a guess, and from which date that may have spoilt commits. A host that takes such a word keeps it as it would its own guess, and passes the mark on until it hears a majority's clocks.
- **Tried before.** Reporting every word after a reboot [voided right dates](reboot-apart-voided-right-dates.md).
- **Tests.** `Dates.AreRefusedWhicheverNodeThatStartedApartLosesItsDiskWhileTheOthersReboot`, beside `Dates.OutlastTheAbsenceOfANodeThatHadOnlyAPeersWord`.
- **Cost.** A field of format 5, sent only while a guess is unconfirmed. A reboot of a hearer before the meeting now has right dates refused, as one of the guesser does.
- **Left.** Nobody sends the mark until an upgrade has ended: `OpenDates.AreTrueOrRefusedIfTheNodeThatGuessedIsLostDuringAnUpgrade`. A hearer writes it down within a second, so it is lost if the guesser's disk and all hearers' power go in that time.
