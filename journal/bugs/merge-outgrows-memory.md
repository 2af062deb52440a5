# A merge took a node far beyond its memory

- **Found by** an independent tester (a model), as a lead.
- **It showed** as a peak of 695 MB under `--memory 256MB`, and 0.5 s of silence, when 30,000 points with 40 repetitive fields joined their neighbour.
- **Cause.** A shard counted as small by its files, 3.7 MB here, but a merge sends, logs and applies plain rows in one piece.
- **Fix.** Before it freezes, the shard adds up its plain rows, and stays if they pass 8 MB. The same run then peaked at 59 MB.
- **Test.** `Merge.LeavesAShardThatIsSmallOnlyInItsFiles`.
- **Cost.** One more scan of at most 8 MB for each offer that is welcome, and some small shards stay apart.
