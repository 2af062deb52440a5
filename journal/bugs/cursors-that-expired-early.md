# Cursors got 410 although their pages followed promptly

- **Found by** independent testers (models), on long edits and on the core.
- **It showed** in a net feed whose pages took longer than the recent window in all, and on the second page of a search at a snapshot that was already minutes old.
- **Cause.** The feed never pinned its times, and a search pinned its own only when a cursor came in.
- **Fix.** Both pin when they give out a cursor whose time is older than a third of the window. A net feed pins `since` and `until`. Its cursor says when, from format 3; before that it pins on every such page.
- **Tests.** The first two in `tests/upgrade/test_old_reads.py`.
- **Cost.** The first page of an old snapshot that no user has pinned may write to the catalogue, and keeps that snapshot for one more window. So a test that polled such a page until it got 410 now polls a count.
- **Also.** A feed without `net` got 410 once it was a window behind, and a cursor in a collection with history stopped renewing its pin, so it ended with that history.
  From format 3 a pin may span the rest of a feed, and may vouch only for some collections, which lets it be added as far back as their history reaches.
  Holding back the horizon instead would have let one slow reader stop all clean-up. The next two tests in that file show it. Such a pin keeps every version of its span and area for a window.
- **Slow clocks.** See [the horizon's rule](../slow-clocks.md).
