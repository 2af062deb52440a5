# Each start of a replaced machine leaves connections open (open)

- **Found by** an independent tester (a model), on the fixes for replacements.
- **How.** After 40 starts, the three serving nodes had 252, 136 and 333 open files, where they had about 50.
- **Cause.** By the code: `PeerNetwork::find_process` dials a new link for each contest, and keeps it.
- **Not fixed, and no test.** The other end may have taken that link as its main one, so closing it would look like a death. It needs a kind of link that is never adopted.
