# Clocks that were fast twice misdated the commits between

- **Found by** an independent tester (a model) of the fixes to dates.
- **Showed as** commits that were made under right clocks with a `time` an hour late, for good. 0.4.0 had them right.
- **Cause.** The right spell was taken for a slow one, and mended.
- **Fix.** When the clocks are set back by as much again, the era gets its lead back.
- **Tests.** `DatesAfterAFastStart.AreTrueInAShortSpellOfRightClocksOnceThoseAreRightAgain`.
- **Cost.** Clocks that are twice slow by the same amount look alike, so the commits of both slow spells keep their wrong dates, as in 0.4.0. The promise is to commits under right clocks.
- **Left.** Those commits are misdated during the second fast spell, and stay so if that ends during a stop.
