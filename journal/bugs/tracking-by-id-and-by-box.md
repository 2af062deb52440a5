# `track` missed a successor collection, and was wrong about its area

- **Found by:** independent testers (models), in the parts edits and record.
- **How it showed:** A collection that was loaded anew was no longer tracked. Changes outside `track.area` clashed in projected or newer collections,
  or beyond the page that was read. Searches inside `bbox` got 410 if the area reached outside it, and so did a new road's id.
- **Cause:** Opening turned names into ids and the area into one box for each collection of that moment, by a catalogue that might be old. A recorded
  search took the area as its box, and forgot its page. A read by id always kept history at the id's home.
- **Fix:** The names are kept (format 3); without them, every collection that could be a successor is tracked. The area is converted and tested at
  each search, which keeps its own box and page. A feature that the workspace has written needs no further history. With a box or named collections, opening fails with 503 if the
  catalogue does not answer.
- **Test:** `tests/workspaces/test_workspace_tracking.py`, and `test_a_new_road_that_begins_outside_the_bbox_is_read_by_id`.
- **Cost:** A search in a workspace with an area converts that area once.
- **Later:** From format 3 a dependency has the tracked area beside its own box, and a read by id is tested against it too. An area in a projection is kept as it was given.
- **Left:** Such an area counts as the box of degrees around it for collections in a third system, and for shapes of over 16 KB, which can only add clashes.
