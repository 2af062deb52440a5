# A mended feature at a refused one's place was stored twice

**Found** by an independent tester (a model), in the part desktop clients.

**Seen.** Of two new features at one point the second was refused. The user changed both, and the save stored three.

**Cause.** A feature with the refused one's shape was taken for that one, although a stored one had the shape too.

**Fix.** Shapes are judged as values are: one tells which feature is meant only if no stored feature of the layer has had it. Otherwise the save gets the 409 that says to delete the first form.

**Test.** `test_a_mended_feature_at_a_refused_ones_place_is_stored_once`.

**Cost.** One more note for each insert.
