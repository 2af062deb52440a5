# A node that returned during its own repair left shards without a leader

- **Found by** an independent tester (a model), on power cuts.
- **How it showed.** With one node of five dead, shards answered 503 until it returned.
- **Cause.** Only the returned node had the entry that ends the joint membership. By that entry it is a standby, and cannot stand. The others were still joint and needed its vote, which it refused to their shorter logs.
- **Fix.** It votes for a candidate that holds the joint membership. That is committed, so every later commit is on a majority of the new half, whose votes the candidate needs too.
- **Test.** `Core.AStandbyThatAloneKnowsOfTheEndOfAMoveLetsTheOthersElect`, and `Core.AStandbyStillRefusesACandidateThatLacksTheMove` for the limit.
- **Cost.** None.
- **Not chosen.** The dissertation (§4.2.2) lets such a node stand. Here a leader is always a voter, which much else relies on.
