# A split in QGIS gave vertices within 10 cm the same place

- **Found by:** the developer of the fix that restores vertices.
- **How it showed:** Of 238 random splits of shapes with such vertices, 210 had a vertex moved.
- **Cause:** QGIS rounds the new piece to six decimals, and each vertex was taken for the first known one that rounds alike.
- **Fix:** From the vertices that are certain, the edges of the known shapes are followed. What the split has made or given up goes before what it has kept.
- **Test:** `test_a_split_tells_close_vertices_apart`.
- **Cost:** A second pass over the neighbours, only if some vertex has several.
- **What failed:** One of the 238 remains wrong. Its cut passes through a vertex with others within millimetres. A vertex that only the rounded piece has cannot be told from a known one beside it.
