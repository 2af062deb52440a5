# A founder waits for a removed node that never held a replica (open)

- **Found by** an independent tester (a model), in the last check of the fixes.
- **Showed as** 503 after a reboot, until `--join` was taken out. Nothing is lost.
- **Cause**, by reading. Its disk has met no other node, so it cannot tell itself from an image of its days alone, and waits for the node that `--join` names.
- **Not fixed**, and no fix was tried. It has no test of its own.
