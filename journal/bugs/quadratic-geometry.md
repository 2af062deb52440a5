# One legal geometry froze or killed node after node

- **Found by** an independent tester (a model), under stress, in three ways.
- **It showed** as a node silent for 10 s after a GPS track of 2,200 points under `notCrossedBy`; as gigabytes at each node in turn when a rule was checked against one of
  20,000; and as both of a thread's workers busy for minutes after two refused polygons.
- **Cause.** Costs were guessed from bytes. GEOS first finds every point where a geometry meets itself, which grows with the square, and no job could be ended.
- **Fix.** Such work calls `spend()` (`base/allowance.h`), which unwinds it. It gets four slices on the loop, then starts again on a worker, where it ends when its request
  does; GEOS's interrupt callback calls it too. Before each call to GEOS, a tree of edges (`map/geo/edges.h`) counts what GEOS will meet, and beyond 100 million steps the answer
  is a refusal. A tangled line is judged 16 vertices at a time, and 16 proper crossings settle a pair without GEOS. `S_INTERSECTS` and areas in other systems spend likewise.
- **Tests.** `tests/api/test_costly_requests.py`, and `Shape.*`.
- **Cost.** Each check builds that tree, which was not measured. Polygons past the limit are refused under `enforce`, although a check of new rules could once pass them in minutes.
- **Rejected.** GEOS's interrupts alone: they are too sparse to bound memory, and a limit by the clock would differ between nodes and runs.
