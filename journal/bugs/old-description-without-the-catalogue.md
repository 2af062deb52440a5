# A node that was cut off described a collection as it had been

- **Found by** an independent tester (a model), under faults.
- **It showed** as the old title after an acknowledged `PATCH`, also without a session token.
- **Cause.** A description waited a second for the catalogue, and then came from the node's copy. A schema did not wait at all.
- **Fix.** Layers must open wherever one shard serves, also without the catalogue. A reader that needs only any one shard meets a writer only if that reaches them all.
  Deletions did, so now every `PATCH` revises the collection and fences the shards. A node without the catalogue asks up to 64 shards on different sets of nodes whether
  the collection has changed since its copy, and the first answer decides. If it has, or none answers within 4 s, the reply is 503.
- **Tests.** `Description.IsNotAnOldOneAtANodeThatIsCutOff` and `Island.*`.
- **Cost.** From format 3, any `PATCH` gets 504 while a shard has no majority, although it has taken effect, and makes commits that are under way [plan again](titles-put-off-a-long-edit.md).
  A node that reaches neither catalogue nor shard describes nothing. A schema takes a round trip to the catalogue.
- **Left.** Without the catalogue the list may lack a new collection, whose own path gets 503 (`OpenIsland.ListsANewCollection`). By the same argument, either no collection could be made while
  any shard is down, or no list given while the catalogue is, which GDAL and QGIS begin with. Both are worse. Their requests for a schema are not checked, since they drop fields when that fails;
  they have just been given the description, which is (`OpenSchema.*`). Nor is a `PATCH` fenced that calls off a check of rules, since that is the way out of a check that waits for a shard (`OpenIsland.ShowsAPatchThatCalledOffACheck`).
