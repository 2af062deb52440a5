# After an override, every backup failed without a reason

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** "The pins in use or the collections keep changing", on an idle cluster.
- **Cause.** The survivor had missed the end of a workspace, whose base the catalogue had released. The backup took that for a race, and tried until its deadline.
- **Fix.** A record that still names a base after the catalogue was seen without it is no race. The backup gets 409 at once, with up to 20 such workspaces to discard.
- **Test.** None any more, since the refusal lasts only until such a workspace is [discarded by the cluster](workspace-without-its-pin.md).
- **Cost.** None. A backup that left them out would drop edits unasked, and one that kept them would restore a base without its versions.
