# Commits that were set aside could not be brought back

- **Found by** independent testers (models), on the design and on overrides.
- **How it showed.** `varde status` named a file with the only copy of confirmed commits, and the manual said to redo the work.
- **Cause.** Only an override read such files, and only for keys that no shard had.
- **Fix.** [`varde admin rescue`](../rescuing-a-copy.md).
- **Test.** `test_outvoted_commits_are_brought_back_and_later_ones_stay`.
- **Cost.** One more command. The map still lacks the commits until the operator acts, since no running node could know of them.
