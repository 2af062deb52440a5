# Changes to another collection stalled a huge transaction, and all who met its hold

- **Found by** the simulator: `--indexes --seed 23002260` at 51eec3c5. `--rules` with seeds 26018301 and 26028231 at 0924bfea had the same cause.
- **It showed** as a workspace's commit that stood still for 5 s, although no editor had a hold. That two tries of it were racing was beside the point.
- **Cause.** Another collection kept getting new indexes. A staged transaction named no collections, so shards refused it after each of those changes. After two setbacks it takes a hold, which it renewed at every attempt.
- **Fix.** From format 5 it lists the collections that it writes, as [a workspace does](others-rules-put-off-a-landing.md).
- **Test.** `Rules.NewTitlesOfAnotherCollectionDoNotPutOffAStagedTransaction`. `Rules.OfItsOwnCollectionBindAStagedTransactionThatHasBegun` guards the fence.
- **Cost.** A few bytes in each part.
