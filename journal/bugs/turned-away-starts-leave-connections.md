# Each start of a replaced machine left connections on the serving nodes

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** After 40 starts the three serving nodes had 136 to 333 open files instead of about 50, and still had them 25 s later.
- **Cause.** Before a node turns a caller away it dials the rival, to see that it still answers. Nothing ended that link but the sweep for idle ones, which takes 30 to 60 s.
- **Fix.** The link says goodbye once the rival has answered. Dropping it would look to the rival like a death, and might lose messages that it had begun to send there.
- **Test.** `PeerNetwork.APredecessorThatKeepsStartingLeavesNoLinks`. The tester's script now ends with 52 to 57 open files.
- **Cost.** None.
