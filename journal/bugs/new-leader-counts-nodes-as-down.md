# A new leader of the catalogue called sound nodes down

- **Found by** a run on 981 machines, and [reproduced](../unexplained.md) with 200 processes.
- **Cause.** Who is up is kept out of the log, so a new leader has heard nobody. The status did not tell that from a death.
- **Fix.** It says of such a node that the catalogue has yet to hear from it, and to ask again.
- **Test.** `TestCluster.ANewLeaderSaysOfASilentNodeThatItHasYetToHearFromIt`.
- **Cost.** None. The node still does not count as up.
