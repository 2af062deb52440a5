# A slowly paged feed said `left` for a deleted feature

- **Found by** an independent tester (a model), as a lead from the code.
- **It showed** in a feed with a box, for a feature that was made outside it, once its commit had passed the recent window and the shard had cleaned up.
- **Cause.** Only a feature's home knows whether it exists. The cursor's pin covered just the box, so the home could not vouch for the absence.
- **Fix.** Before it pins, a page reads ahead as the next one would, and widens the pin to the homes of the changes to come. If it cannot see them all within 0.3 s, the pin covers the map.
  Asking whether the feature exists now would have been wrong for one that left and was deleted later.
- **Test.** `test_a_slow_feed_of_a_box_tells_deleted_from_left`.
- **Cost.** A page that pins takes up to 0.3 s more, and more old versions stay while the pages follow.
- **Later.** An independent tester (a model), in the part core, found that the pin could shrink again. One node saw the backlog's end and pinned the homes. Another had not read that far and asked for the map,
  which was no longer kept, so it fell back to the bare box. The cursor now carries the homes once they are known, and later pages pin those without looking ahead. Before format 3 it cannot, so the pin stays on the map.
  `FeedPin.*` shows it. Falling back to the owner's last pin would have been a guess, since readers of one feed share an owner.
- **Left.** If only a user's pin with a box keeps that time, the answer stays `left`: `OpenFeedPin.*`. No fix is possible on what is stored. The shard under the box records the same for a deletion and a move,
  the home's history is gone, and the present cannot tell a deletion in the interval from a move and a later deletion. A 410 would end the catch-up that such pins exist for, and pinning every home would make them pins of the map.
  A copy drops the feature either way.
