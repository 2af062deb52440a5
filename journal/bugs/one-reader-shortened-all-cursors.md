# One reader could shorten everybody's cursors

**Found** by a model's reading of the journal.

**Seen.** After one reader had searched 10,000 old snapshots, another's cursor got 410 within its promised time.

**Cause.** Cursors' pins had one limit for the cluster, whoever had caused them.

**Fix.** A cursor's pin names its account. From 10,000 pins only accounts with under 100 get more, up to 25,000, and reads that are under way go on up to 15,000. Before, those had no limit of their own.

**Test.** `Cursors.OfOneReaderDoNotShortenAnothers`.

**Cost.** An account's name in each such pin. Callers without a token share one allowance.
