# An answer to a clash left the other half of a split

- **Found by** an independent tester (a model), who used the map page in Chromium.
- **It showed** as a doubled road, or half of a deleted one, after "Keep theirs".
- **Cause.** To the server the other half is an unrelated new feature.
- **Fix.** `web/parts.js` finds both sides' parts by where they lie, and the card says what each answer does to them. `web/rebase.js` does that after the rebase, from a plan that the browser stores until it is done.
- **Test.** `test_an_answer_covers_every_part_of_a_split`, `test_the_parts_follow_a_rebase_that_was_cut_short`.
- **Cost.** Clashes of reshaped lines take a listing of the changes, and a small search at each end.
- **Rejected.** Remembering the halves in the tab misses splits by co-editors and QGIS. Deleting the parts before the rebase loses them if it is refused, and cannot reach the colleague's part, which is not in the workspace yet.
- **Left.** The rebase and the parts are two steps, and another program can commit between them. A part that was split off in another browser, and then moved wholly off the line, is not recognised. Both need the server to record which writes belong together.

**What failed.** The first fix deleted every line that it took for a colleague's part. A tester of the fix (a model) lost a line that only shared one edge, and a field that the colleague had set on their half.
A colleague's part now goes only if it is new, lies wholly on the old line and has that line's values. Any other stays, so a stretch can be doubled, but nothing is lost.

**Moved parts and undos.** The browser now also remembers its own splits (`web/splits.js`), which finds a part wherever it has been moved. In an undo, the workspace is younger than the colleague's split and so has the part.
Taking every copy on the lost stretch for a part deleted an older line there, and was undone. The two histories now decide: the part was born in the very commit that cut its stretch from the line.
That costs two more reads for each such part. Tests: `test_a_part_that_was_moved_away_goes_with_its_line`, `test_undoing_a_shape_does_not_double_a_road_that_was_split_since`, which were expected failures.
A tester of that fix (a model) split the part again, so the histories are now followed from part to part.
