# Making `recentSeconds` longer ended the cursors of long searches and feeds

- **Found by** an independent tester (a model), in the part record.
- **It showed** as 410 for a page that followed within half a second, after the window had been made over three times as long.
- **Cause.** The cursor's pin had the old window as its lifetime, but was renewed after a third of the new one.
- **Fix.** From format 3 a cursor carries its pin's lifetime, and the next page renews a pin that is shorter than the window.
- **Test.** `FeedPin.LastsLikeThatOfASearchWhenTheWindowGrows`.
- **Cost.** A few bytes in a cursor that has pinned. The first page after the change must still come within the old window's time.
- **Rejected.** Lengthening such pins in the catalogue would also lengthen the leases of checks of rules, which are pins of that kind.
