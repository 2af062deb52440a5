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

## A GIS client's list

It lacked a new collection even where nobody was cut off, if the catalogue died just after making it.

| Option | Cost | |
| --- | --- | --- |
| A majority of all nodes must hear of a collection, and vouch for a list | Exact. But GDAL opens no layer at a shard that carries on in a minority, and a catalogue with a majority can make no collection. Both are promised | Not built |
| The catalogue's followers vouch | They are a majority only if the catalogue could answer by itself | Not built |
| An entry in the list that says that it may be incomplete | A warning, and it fails every copy of all layers | Not built |
| Offer a new collection to every host that answers, and take the newest copy before listing | One round over the hosts' tree each, and half a second when a host first falls silent | Chosen |

What is left is a node that reaches nobody who has heard. It cannot tell that from their death, nor they its absence from its own. A host answers the offer from memory, so a power cut of all who heard can still undo it.
Undeleted and restored collections are not offered this way.
