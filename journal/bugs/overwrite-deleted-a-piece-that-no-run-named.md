# An import with --overwrite deleted a colleague's road that no run had named

- **Found by** an independent tester (a model).
- **It showed** as a clash of `/geometry` on one road, and advice to pass `--overwrite`. That run stored "1 features", and a colleague's piece of the road was gone.
- **Cause.** The import asked the cluster about pieces only once its own merge had succeeded. With rival shapes that was only under `--overwrite`, which prints no clash.
- **Fix.** It asks whenever the map's shape has changed. The clash names what `--overwrite` would delete, and that run names what it has deleted.
- **Test.** `test_an_import_names_the_piece_that_overwrite_deletes`.
- **Cost.** One more request for each record that clashes with a reshaped feature.
