# A node that is cut off describes a collection as it was (open)

- **Found by** an independent tester (a model), under faults.
- **It shows** as the old title after an acknowledged `PATCH`, also without a session token.
- **Cause.** A description waits a second for the catalogue, and then comes from the node's copy.
- **Not fixed.** Such a node cannot tell whether it has missed a change, so it must refuse or risk this. A refusal would stop GDAL, QGIS and exports from opening any layer while the catalogue has no majority,
  although searches are promised to go on. Nor can a `PATCH` wait for every node. Writes do not depend on the copy, since shards fence them.
- **Test.** `OpenDescription.IsNotAnOldOneAtANodeThatIsCutOff`, an expected failure.
