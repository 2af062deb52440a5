# Recognising pieces had no budget

- **Found by** an independent tester (a model).
- **Effect.** Reloading 17,244 polygons, or cutting a lake into 724 tiles, got 504. Two combs of 4,000 vertices, 1,000 lines on one course, or a fix under a large join and split took gigabytes.
- **Cause.** Each pair whose boxes met was overlaid, and each tie was kept, also pieces times sources.
- **Fix.** Edges cancel by sorting, and equal shapes are paired first. Steps, edges, doubts of one feature and sources that are handed down are all counted, and what would take more is in doubt. A transaction may state 1,000 ties and four for each write.
- **Tests.** `tests/pieces/test_crowded_shapes.py`.
- **Cost.** Up to twice the time of 0.5.0, which recognised nothing. [The figures](../doubts.md#figures).
- **What failed.** A limit in bytes counted fields too, and put plain splits in doubt.
