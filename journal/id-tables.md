# A hash table of a file's ids

**Problem.** Walking files' sorted indexes of ids was 6.0 to 6.8% of a fix. Each file costs six or more cache misses, one after another, and most files do not have the id.

| Option | Verdict |
| --- | --- |
| A hash index in place of the sorted one | Not built. A split needs ids in order of their homes, and an edit of neighbours would read a page for each |
| A hash index in the file, beside it | Not built. Released files would gain nothing, and all would grow |
| **A table in the block cache, built from the index** | 7 bytes a row, only for files with many look-ups, and evicted like any block |

A file earns a table with one look-up for every 64 rows. Each further look-up then adds one block of the index, if that needs no wait for the disk. History has none, since one id's versions would crowd together.

In one profile of fixes on three busy nodes, finding rows by id fell from 6.0% to 4.4%. The prototype had promised 5% of a fix, and this is under 2%, too little to show in a rate on that machine.
What is left is a miss for each file, and reaching and expanding the row. Starting all files' misses together is untried.
