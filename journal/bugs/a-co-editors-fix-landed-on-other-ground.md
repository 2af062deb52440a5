# A co-editor's fix was lost, or landed on other ground

- **Found by** an independent tester (a model).
- **It showed** in four ways. In a workspace, a split that rested on a receipt without all fields was accepted after a co-editor's fix, and its piece had the old value. A fix from a workspace's export reached a quarter of its road, or spread over a neighbour, if a rebase had since taken in a split or a join, if the workspace's own was taken back, or if the workspace had landed.
- **Cause.** The check of narrow receipts ran only on the live map. And one ETag stood for all that an editor had seen, while a workspace has two clocks: its own writes, and its base.
- **Fix.** Workspaces get that check, and it goes by a receipt's first time, which a renewal had moved forward on the live map too. An export records the workspace's base, and its import sends that as `Varde-Drawn-In`. With the same base, the server follows the workspace's own steps. With another, it follows the live map's ties since the old one, if the workspace has never tied that feature. In every other case another shape is contested.
- **Why not more merging.** A rebase could note what it takes in or gives up as steps, and a landing could keep its steps. That is three more writers of ties, for races that are rare. A question costs less.
- **Test.** `tests/pieces/test_co_editors.py`.
- **Cost.** An edit from the export of a workspace that has landed, or from one that 0.6.0 made of a workspace, is a clash if its line or polygon has since been reshaped at all. If it has gone, `--overwrite` does not bring it back.
- **What failed.** At first a feature that had gone was an ordinary clash there. The simulator showed that `"mine"` then put it on top of the road that had taken it in.
