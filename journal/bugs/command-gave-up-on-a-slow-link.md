# A command gave up on a reply that was arriving

- **Found by:** an independent tester (a model), in the part clients. It was a side effect of `frozen-node-behind-a-balancer.md`.
- **How it showed:** `varde workspace changes` of a page of 16 MB failed after 140 s at 1 Mbit/s.
- **Cause:** The limits of a try bounded the whole exchange.
- **Fix:** For single commands, import and export, each piece of a reply begins the limit anew.
- **Test:** `HttpClient.AwaitsASlowReplyOnlyIfAskedAndWhileItArrives`.
- **Cost:** A reply that trickles is awaited for as long as it does. Backups and benchmarks keep their limits for the whole exchange.
