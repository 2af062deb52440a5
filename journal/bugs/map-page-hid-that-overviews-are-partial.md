# The map page did not say that an overview may show a commit in part

- **Found by** a developer, who listed it as a limit of tiles.
- **Checked** in Chromium. In a workspace the corner does say "Overview of the live map" with its age, and the workspace's edits are drawn over it. Nothing said that later commits may show in part.
- **Cause.** An overview follows each shard's changes, and is of no one moment.
- **Fix.** The label's tooltip and the guide say so, and that zooming in gives one moment.
- **Test.** `test_own_commits_show_at_once_over_an_old_overview`.
- **Left.** The tile itself is as before. One of a workspace's base would take a pyramid, and a scan of the collection, for each workspace. That was not built.
