# Tiles over one huge polygon waited for each other

- **Found by** an independent tester (a model), who strained the limits.
- **It showed** as 429 for three of six tiles, after 7 idle seconds.
- **Cause.** Tiles held all the room for large replies, and its one overdraft, while each waited for room for its page.
- **Fix.** Work and pages have an overdraft each, and nothing waits for the first while it holds the second.
- **Tests.** `test_tiles_over_one_huge_polygon_take_turns`, `ReplyMemoryTest.*`.
- **Cost.** A thread may pass its share by one piece of work and one page, and not by one of the two.
