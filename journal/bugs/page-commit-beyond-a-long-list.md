# The map page committed a change that came after a long list was read

**Found** by an independent tester (a model), who used the map page with sign-on and areas.

**Seen.** With over 200 changes listed, a co-editor's later deletion beyond the shown entries landed with the commit.

**Cause.** Only a listing's last page has `shown`, so the page sent none, and compared only the entries on show.

**Fix.** Commit reads the open listing on to its end, by its own cursor, and sends that proof. If the cursor has expired, it shows the list anew.

**Test.** `test_a_change_beyond_the_end_of_a_long_list_does_not_land_unlisted`.

**Cost.** A commit beside an open, unfinished list reads the rest of it.
