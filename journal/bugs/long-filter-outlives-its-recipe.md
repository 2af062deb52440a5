# A long filter outlived its conversion recipe

**Found by** an independent tester (a model), in the part relays.

**How it showed.** After a CRS had got a new recipe, a search by a long polygon found features by the old one, or was still refused for the old one's missing grid.

**Cause.** Compiled filters, and failures to compile, were kept under their text and EPSG numbers alone.

**Fix.** They are dropped whenever the process's recipes change. That costs one more compilation each.

**Test.** `Compiler.KeepsNeitherAFilterNorARefusalBeyondItsRecipe`.
