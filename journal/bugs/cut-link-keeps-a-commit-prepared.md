# One cut link kept a commit prepared for as long as it lasted

- **Found by:** an independent tester (a model), in the part operator.
- **How it showed:** With only the link between two leaders cut, a transaction over both shards left its area at 503.
- **Cause:** Recovery asked the other part's leader only directly, and neither leader had a reason to step down.
- **Fix:** After an unanswered inquiry, the other replicas of that shard are asked to make it (`RelayedInquiry`, from format 3). A leader with a
  majority is reached by one of them.
- **Test:** `Recovery.AsksByWayOfAThirdNodeWhenTwoLeadersAreCutApart`.
- **Cost:** A new message, and up to a second more for a round of recovery that fails.
