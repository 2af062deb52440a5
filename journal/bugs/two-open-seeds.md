# Two seeds of 100,000 that are still open

- **Found by** the simulator, at `28b494c`. No fix was tried for either, and they have no test but the seed.
- **80,734**, an upgrade seed. A search with `properties=c` saw null, the field was absent by the time of the commit 44 ms later, and the commit landed. The cause was not found.
  Merges take a null for an absent field, so a workspace's landing is the first place to look.
- **69,545** has since been [fixed](blank-learner-follows-a-lost-leader.md).
