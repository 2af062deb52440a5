# A large revert failed while it was making progress

- **Found by** `LargeRevert.MayOutlastTheRecentWindow`, when other changes gave it another schedule.
- **It showed** as 503 after 129 s, on a healthy cluster with slow links.
- **Cause.** A revert's time was fixed by its size, whatever a round trip takes.
- **Fix.** Once its rows are staged, each batch leaves it a request's time again.
- **Test.** That one, unchanged.
- **Cost.** No old versions are dropped while it runs, which may now be longer.
