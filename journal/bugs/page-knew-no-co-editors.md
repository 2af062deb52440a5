# The map page knew nothing of co-editors

- **Found by** an independent tester (a model), who used the map page in Chromium.
- **It showed** as a read-only page for a named editor, "not shared" of a workspace that he could commit, and one name where two had written.
- **Cause.** The page ignored `editors`, `authors` and `coAuthors`.
- **Fix.** It tells who is in charge from who may edit, and shows all the names.
- **Test.** `tests/map_page/test_map_teams.py`.
- **Cost.** None.
