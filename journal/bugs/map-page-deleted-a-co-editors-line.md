# Keep theirs deleted a co-editor's line as a part of a split

- **Found by** an independent tester (a model) of the clients.
- **It showed** in a shared workspace, where a co-editor had reworked a split road's second part, or drawn a path over its stretch. The card called that "my other part", and Keep theirs deleted it.
- **Cause.** Every added line that followed the cut counted as the user's. The page then fetched its ETag, which passes the server's guard for co-editors.
- **Fix.** A part that a co-editor has written goes only if it is a mere copy of the lost stretch, as with a colleague's on the live map. The card names its co-editors.
- **Test.** `test_keep_theirs_leaves_what_a_co_editor_has_made_of_a_part`.
- **Cost.** A part that stays lies over the whole road until someone joins or deletes it.
- **Incomplete at first.** An independent tester (a model) split the co-editor's line again. The far piece names only whoever cut it, and was deleted. Following the remembered splits would fail in another browser, or once the near piece is gone. So where others can write or have written, only mere copies go, whoever wrote them (`test_keep_theirs_leaves_a_piece_of_a_co_editors_line`). The user's own reworked part then stays too.
- **Heights** did not count, so a part with only new heights passed for a copy, also on the live map (`test_keep_theirs_leaves_a_part_with_heights_of_its_own`).
- **Left.** Once the owner has removed every editor, and nothing in the workspace names one, the page takes all for the owner's work. The card says which parts go.

A third tester found that a flat copy of a line with heights then stayed, and doubled the road. It goes again: `test_a_flat_copy_of_a_line_with_heights_goes`.
