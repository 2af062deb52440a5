# A slowly paged feed said `left` for a deleted feature

- **Found by** an independent tester (a model), as a lead from the code.
- **It showed** in a feed with a box, for a feature that was made outside it, once its commit had passed the recent window and the shard had cleaned up.
- **Cause.** Only a feature's home knows whether it exists. The cursor's pin covered just the box, so the home could not vouch for the absence.
- **Fix.** Before it pins, a page reads ahead as the next one would, and widens the pin to the homes of the changes to come. If it cannot see them all within 0.3 s, the pin covers the map.
  Asking whether the feature exists now would have been wrong for one that left and was deleted later.
- **Test.** `test_a_slow_feed_of_a_box_tells_deleted_from_left`.
- **Cost.** A page that pins takes up to 0.3 s more, and more old versions stay while the pages follow.
- **Left.** If only a user's pin with a box keeps that time, the home's history is gone already, and the answer stays `left`. A copy drops the feature either way.
- **Open.** A tester found that the pin can shrink again. One node sees the backlog's end and pins the homes. Another has not read that far and asks for the map, which is no longer kept,
  so `add_widened_pin` falls back to the bare box. By reading, a look-ahead that times out does the same. It should first try the last pin's area; no fix was tried.
  `OpenFeedPin.*` is the expected failure.
