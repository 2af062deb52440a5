# Python gave up a very long landing

**Found** by a reviewer (a model), who reran an earlier tester's script on one shared core.

**Seen.** `OutcomeUnknown` after ten minutes, and nothing landed, however often it was repeated.

**Cause.** Each try begins the review anew, and the patience ended the tries' growth at eight minutes.

**Fix.** A try of a workspace's commit that runs out at a living node is followed by a longer one until one has had an hour, as in the command. A dead node still costs only the patience.

**Test.** `test_those_of_a_landing_grow_beyond_its_patience`, which fails without the fix. It scales the times down, and no real commit of that length was run.

**Cost.** A node that passes its health checks and never answers holds `commit()` for nearly three hours.
