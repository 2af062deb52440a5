# A workspace from 0.1.0 missed a clash at the edge of an area in another CRS

- **Found by:** the developers; it was a known issue of 0.2.0.
- **How it showed:** A new feature just inside a searched box or polygon was no clash.
- **Cause:** 0.1.0 converted the area to a shape in stored coordinates, with straight edges, and recorded only that.
- **Fix:** Before a listing, rebase, hold or commit, such reads are replaced by a box around the shape, with a margin for the edges' bend. They are known by how 0.1.0 spelled them.
- **Test:** `tests/upgrade/test_kept_reads.py`.
- **Cost:** The wider read has no filter, so it clashes with more. On a cluster that once ran 0.1.0 or was restored, each of those requests first reads the workspace's dependencies.
- **Heights:** A filter's shape whose vertices all have heights was spelled as a user would spell it. It is widened if it was recorded before the upgrade from 0.1.0, or before
  a restore. A restored cluster does not know which release made its backup, so such a read from a later one is widened needlessly.
- **What failed:** The wider read at first asked for history beyond the workspace's box, so every commit got 410. An independent tester (a model) saw that in the code. The pin now stays as it was,
  so a feature that is deleted beyond it may be no clash. No search had shown one.
