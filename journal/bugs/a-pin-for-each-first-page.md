# Searches of an old snapshot each added a pin

- **Found by** an independent tester (a model), who checked the fixes to reads.
- **It showed** as searches of a pinned snapshot falling from 1,620 to 142 a second, while other commits went from 4 ms to 105 ms.
- **Cause.** Since [cursors were made to last](cursors-that-expired-early.md), each first page with a `next` wrote its own pin to the catalogue, which walks all pins of one time.
- **Fix.** A first page adds no pin where a user's pin covers it. Otherwise all first pages of one snapshot share a pin for each third of the window. The tester's load now goes from 1,954 to 1,867 a second.
- **Test.** `test_first_pages_of_an_old_snapshot_do_not_add_a_pin_each`.
- **Cost.** The shared pin keeps its time everywhere, for a window. If a user's pin ends between the first page and the second, the second may get 410, as in 0.2.0.
- **Left.** A search that is followed, and a net feed of several pages, still have pins of their own, [up to a limit](cursors-use-up-the-pins.md).
