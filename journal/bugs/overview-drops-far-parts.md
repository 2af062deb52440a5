# An overview dropped whole parts of a feature

**Found** by an independent tester (a model) of GIS clients and tiles.

**Seen.** A municipality was drawn as its islet alone.

**Cause.** Whether a figure had been cut was guessed from its bounds after clipping, which drops far parts whole. The quarter with the islet called its piece the whole feature, and the other pieces were thrown away.

**Fix.** The tracing records that it has clipped.

**Test.** `test_parts_that_lie_far_apart_are_all_drawn`.

**Cost.** More pieces are united. Not measured.
