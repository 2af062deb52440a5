# Dates that 0.3.0 got right were wrong or refused

**Found by** a reviewer (a model) of [loosened checks](../loosened-checks.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| Dates were refused after two leaps between the leader's looks, or one in small steps. Leaps of under a second left them 0.8 s off | The clock knew only its last leap, and only one of over 2 s began an era in its place | It lists the rises of the last minute. One that goes from the last era's lead to beyond a failover's begins an era |
| Commits under a clock that was slow for 3 s kept its dates | No era was ever taken back | It is, when the clocks return to within 250 ms of where they had been for longer |
| Commits had a wrong `time` if the lead rose while the catalogue was down | Only searches refused such a span, and only if the new leader had restarted | Its versions have no `time` |

A host lists no rise in the second after a start or a pause. It is then catching up with a leap of unknown age, which is what misdated commits in 0.3.0.
A first try listed them from the moment that the clock was set, and took the catching up after a slow boot for a leap (`Dates.OfEarlierCommitsAreTrueAfterABootWithAClockThatIsSecondsSlow`).

**Slow once, or fast twice?** Both are a step back and a like step forward, so no rule is always right. The era stays if the step back itself undid a step forward, or if the spell outlasted the era before it.
That leaves one wrong case: clocks that were fast from the cluster's beginning or from a restart are put right, and soon become fast again by the same amount.
An independent tester (a model) showed that on real processes, and 0.4.0 had it right. So only a spell of under a minute is taken back, that is [undone if the clocks are put right again](clocks-fast-twice-misdated-right-commits.md), and `OpenDatesAfterAFastStart.*` shows what is left.

**Tests.** `Dates.StayTrueThroughTwoLeapsBetweenTicks` and those after it in `src/catalog/tests/long_history_test.cc`, and `Dates.AreTrueAgainOnceSlowClocksArePutRight` and `Dates.AreUnknownWhere*` in the simulator.

**Cost.** A few more eras during an upgrade from 0.3.0. If a cluster boots with slow clocks, the versions of up to ten seconds before its stop can lack a `time` that was true.

**Left.** After a leap that the catalogue was down for, 0.3.0 mended the dates from its hosts' files. They are still refused.
