# After a power cut, a GIS client's list lacked a new collection

**Found by** the developers, by reading.

**How it showed.** All nodes lost power just after a collection was made, and the catalogue's did not return. QGIS and GDAL got a list without it.

**Cause.** Every host hears of a new collection before it is acknowledged, but saves its cache at most twice a second, and more rarely if that is large.

**Fix.** Before it answers, each node makes an empty file whose name is the edition. The next save removes it. A node that starts with such a file tells whoever compares copies, and the list gets 503 until the catalogue or a newer copy is back.
Waiting for the save itself would write the whole catalogue at every node for each new collection.

**Tests.** `WithoutTheCatalogue.NoListLacksACollectionThatAllForgotInAPowerCut`, and its neighbours for a saved list and an undeletion.

**Cost.** One sync of a folder at each node for each new collection, awaited for 150 ms at most. A node whose disk takes longer counts as one that has not heard.
