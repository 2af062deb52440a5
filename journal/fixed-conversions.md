# One recipe for each CRS

**Problem.** Every node called `proj_create_crs_to_crs` for itself. With one grid missing on some nodes, a box around a shown point found nothing, a receipt let a phantom
through, and an unchanged save moved a point 2.6 m. A leader without `proj.db` answered 200, since `Area` and `Ruler` looked their chart up at each use and had no way to fail.

**Options.** Only the last was built.

- *Never use grids.* Existing data would move by metres, and versions of `proj.db` differ too.
- *Record a fingerprint, and refuse on a mismatch.* A node with one grid more would refuse for no need, and an upgrade of PROJ on all nodes would end the collection.
- *Record one pipeline.* PROJ chooses point by point, so data in systems such as ED50 and NAD27 would move at the upgrade.
- **Chosen:** record all of PROJ's candidates with their regions, and choose among them as PROJ 9.1 does. Samples catch a grid of the same name with other contents.

The price is that choice, and `proj_trans_bounds`, written anew. `projection_test.cc` compares the choice with PROJ's, bit for bit, at 1,681 points in each direction.
No point differed in about 2,100 systems: all up to EPSG:3261, and every fifth code from there to 28432. The whole register has not been run.
My first version differed at 474 points in EPSG:2065, because it measured regions from the datum's own meridian, Ferro, where PROJ 9.1.1 takes Greenwich. Fifteen systems that I had picked by hand did not show it.

Web Mercator now goes by WGS 84, so that a recipe has two directions and not four.

**Where it is kept.** Queries name a CRS and not a recipe, and their bytes are hashed into cursors and dependencies, so I added nothing to them. The process has one table
by EPSG code, which follows the newest catalogue of any of its hosts. A leader that has not yet heard of a collection does not convert for it.
The recipe is a field of one of the CRS's collections, so backups and deletions need no new command. It is not `SharedBytes`, because a catalogue's image leaves all of those out as descriptions.

**A node that cannot follow** refuses only what needs the conversion. Stopping it, or taking its leaderships, would let an editor bring down most of a cluster by making a collection at the one node that has a grid.
Region locks are boxes in stored coordinates and need no conversion. A recorded read that does not compile fails the vote or review that meets it.

**A tracked area in a system that no collection is stored in** had an edge that moved with the leader's grids.

- *Refuse it.* The Python client sends its own CRS with every box, so programs would break.
- *Store a recipe, or the outline in degrees, with the workspace.* Exact, but each recorded read would have to carry or name it. Not built.
- *Always go by the box of degrees around it.* That gives up exactness in UTM, where no grid is used.
- **Chosen:** go by that box only if the system has no recipe and PROJ's database lists a grid for it, installed or not. The box is stored when the workspace opens.
  This is decided when a feature is tested, so it also holds for workspaces that are already open, and after a recipe has gone with its last collection.

**Versions of `proj.db` that differ** for a system without a recipe let a leader miss a clash a metre inside the area. Each recorded read now carries the box of degrees that the workspace's opener found around it.
A node that finds another box, by over 0.1 mm, goes by the opener's, which has a margin. That costs 32 bytes a read, where a recipe takes kilobytes. Reads that were recorded before format 4 have none to compare, so they [always go by the opener's](bugs/old-format-did-it-more-weakly.md).
