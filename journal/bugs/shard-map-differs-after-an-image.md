# A shard map came back from an image with other hints

**Found by** the simulator, once it compared the contents of the catalogue's copies.

**How it showed.** A few seeds with zone outages had two copies of one edition that differed.

**Cause.** An image listed the map's claims, and a reader learnt them again in key order. Where a claim holds only in part, the leaders and members that it shares with another of the same shard depend on that order.

**Fix.** Such an image also ends with the map's cells, which older programs do not read. It costs a second copy of the map, in the moments after a split or merge.

**Tests.** `Seeds/Forms.*`, whose claims now come in any order, and `varde-sim --zones`.
