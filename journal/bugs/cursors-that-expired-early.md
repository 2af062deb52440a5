# Cursors got 410 although their pages followed promptly

- **Found by** independent testers (models), on long edits and on the core.
- **It showed** in a net feed whose pages took longer than the recent window in all, and on the second page of a search at a snapshot that was already minutes old.
- **Cause.** The feed never pinned its times, and a search pinned its own only when a cursor came in.
- **Fix.** Both pin when they give out a cursor whose time is older than a third of the window. A net feed pins `since` and `until`. Its cursor says when, from format 3; before that it pins on every such page.
- **Tests.** The first two in `tests/test_old_reads.py`.
- **Cost.** The first page of an old snapshot that no user has pinned may write to the catalogue, and keeps that snapshot for one more window. So a test that polled such a page until it got 410 now polls a count.
- **Left.** A feed without `net` needs every commit after its cursor, which no pin can keep, so it must not fall a window behind. And a majority of a shard that restarts out
  of the catalogue's reach, with wall clocks behind cluster time, can still give a snapshot that expires early. Only waiting for the catalogue would close that.
