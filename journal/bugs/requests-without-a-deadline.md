# Requests went on past their ten seconds

- **Found by** an independent tester (a model) of searches, and the simulator.
- **It showed** as a search by distance with no answer after 20 s, which kept its thread busy after its client had left, and as late answers after waits for two failures in turn.
- **Cause.** Each step made its own deadline. They added up, and a search by distance without a filter had none at its own leader.
- **Fix.** [One limit](../one-deadline.md) around every request. A search by distance also ends at its own deadline, or with its client.
- **Tests.** `WaitsInTurn/AnyRoute.*`, `TimeLimit.*`, and `test_a_search_by_distance_has_a_deadline_at_its_own_leader`.
- **Cost.** See the decision.
- **Left.** That search, among 50,000 long lines in a workspace, gets 503 and not a short page.
