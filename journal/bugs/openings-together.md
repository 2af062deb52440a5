# Thousands of workspaces could not be opened together

- **Found by** a run on 981 machines, and reproduced on one.
- **It showed** as 429 for 1,870 of 3,000 openings at one node. With 9,000 on three nodes, loops stood still for up to 4.2 s, shards lost their leaders, and 5,789 openings got 503 or 504.
- **Causes.** The catalogue's reply to each pin carried all that its host had lacked when it asked, which soon was the whole catalogue, so the work grew with the square. A queue of a tenth of a second
  counted as an overload. And an opening without a box [ran out of time](wide-requests-ran-out-of-time.md) on many shards.
- **Fix.** Such a reply names an edition, and the host fetches it once for all its callers. Openings have a queue of their own, in which they wait up to 2 s.
- **Tests.** `TestCluster.AHostWithThousandsOfChangesUnderWayIsSentWhatItLacksOnce`, which sent 58 KB a pin before, and `HttpServerTest.LetsABurstOfOpeningsWait`.
- **Cost.** One more round trip for a change to the catalogue, if its host lacks over 2 KB.
