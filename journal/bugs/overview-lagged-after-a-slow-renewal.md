# An overview was over a minute old after a slow renewal

**Found** by an independent tester (a model) of GIS clients and tiles.

**Seen.** An idle node gave a picture that was 70 s old, if nobody had asked for a while and renewing it took over a second.

**Cause.** After a second's wait the old picture counted as current. Its age was also taken from the start of the last renewal, even if that had failed.

**Fix.** The age is that of the oldest quarter. A picture of 58 s is shown only if a renewal has just ended without making it younger, which means that a shard under it does not answer.

**Test.** `WideTiles.AnOldPictureIsNotShownWhileItsRenewalTakesLong`.

**Cost.** Such a request waits, and after 8 s gets 503. That includes the first after a pause, for a tile over a shard without a majority.
