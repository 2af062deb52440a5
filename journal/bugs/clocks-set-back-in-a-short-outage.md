# Clocks that were set back in a short outage of the catalogue misdated its commits

- **Found by** the project, which listed it as a known issue.
- **Showed as** versions with a `time` that was off by the step.
- **Cause.** A new leader doubted the span since the last tick only if that was over 20 s.
- **Fix.** It doubts any span, unless it has just started. It also waits two seconds for fresh readings before it takes the clocks to be unchanged.
- **Tests.** `Dates.AreUnknownWhereClocksWereSetBackWhileTheCatalogueHadNoLeader`.
- **Cost.** Versions of up to ten seconds before such an outage lose a `time` that was true.
