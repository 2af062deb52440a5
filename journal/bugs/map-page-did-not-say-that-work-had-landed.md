# The map page did not say that a workspace had landed

- **Found by** an independent tester (a model), as a lead, and reproduced by a reviewer (a model).
- **It showed** as "That workspace is no longer open", after a lost reply to Commit, or a Discard that came after a co-editor's commit.
- **Cause.** The page saw only that the workspace had left the list of open ones.
- **Fix.** It then reads the workspace's description, and says so if that is `committed`. A failure of Commit that comes later does not replace that news.
- **Tests.** `tests/map_page/test_map_endings.py`. Those of the lost reply and of the late Discard fail without the fix.
- **Cost.** One read when a workspace ends elsewhere.
