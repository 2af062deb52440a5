# Describing collections without the catalogue

A node that cannot reach the catalogue asks a shard whether its copy is current. Shards hear of neither a new collection nor a check of rules that was called off, so such a node
gave a list without the collection that its client had just made.

| Option | Cost | |
| --- | --- | --- |
| Refuse every description without the catalogue | QGIS and GDAL open no layer, although its shards answer | Not built |
| Tell every shard of a new collection | Making one needs all shards, and makes every landing plan again | Not built |
| The catalogue's edition in the session token | It rises with every tick, so nearly any token is ahead of such a node | Not built |
| An edition of the collections alone in the token | 16 more characters | Chosen |

That edition is twice the revision plus the number of collections, so nothing new is stored. It follows the signed part, and tokens still sort by time.
Searches and fixes ignore it, since fences and the look-up of a missing name already protect them.

A request without a token is promised everything acknowledged, which only the catalogue knows of the list. So that list is now refused. GIS clients keep no token and are exempt:
for them a list that lacks a new layer is the price of opening the others. A `PATCH` that calls off a check and also changes something else now waits for every shard, like any other.
