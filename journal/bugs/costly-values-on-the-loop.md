# Index keys, marks of tiles and held searches had no bound

- **Found by** reading every library call on users' text and geometry. Earlier fixes had left these three.
- **It showed** as 503 for a workspace's conflicts, for good, after a colleague had stored a zigzag of 200,000 edges beside one of its searches. The other two were not seen to harm anybody.
- **Cause.** Comparing a change with a held search had no limit of steps. A key was made from a value of up to 16 MB, and a figure's cells were marked, both on the loop.
- **Fix.** Past the limit of a search, a change counts as altering the answer, which is always safe: it is a clash. A feature with an indexed value of over 64 KB is filed under the key that every probe has, as stubs are.
  A figure that is large, or that makes a canvas give up shapes, is added on another thread, and that ends with its request.
- **Tests.** `tests/api/test_costly_values.py`. Only that of the held search fails without the fix. So does `IndexKeys.AreNotMadeOfAHugeValue`.
  Without the fix, that file's tile holds the loop for only 47 ms, against 6 ms, so its limit of a second tells nothing. `CostlyMarks.AreMadeOnAnotherThread` does fail: in the simulator only other threads take time, and its tile then takes 27 ms instead of 1.1 s.
- **Cost.** Every search through the index tests such a feature.
- **Left.** Under `noOverlap`, polygons whose boxes all meet are compared in pairs. That is off the loop and ends with the request: 4,000 wedges of one disc get 429 after 8 s, and a bystander is served.
