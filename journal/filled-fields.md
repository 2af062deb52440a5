# Defaults and generated fields

**Problem.** An independent tester (a model) split a road with a unique UUID in QGIS. The shortened road was stored and its piece refused, so 250 m of 400 remained. Both halves of another kept the whole's length,
and `default` did nothing. A trigger solves that in PostGIS. Here there are also week-old workspaces and tablets, whose two sides would each have written the time and author of every feature.

## Where values are made

Only the last was built.

| Design | Against |
| --- | --- |
| When a feature is read | Filters, indexes, tiles, exports and the feed would each have to know, and a UUID has to be stored anyway |
| In the shard, as a commit is applied | Gives the true time of a landing. But a landing only marks an overlay, a shard may have only a stub, and a reviewer would approve something else than lands |
| At the coordinator, as a write is applied, in a workspace too | `modified` is the time of the write, and can go back in a merge |

The catalogue stores the fillings beside the schema, and does not derive them from it at each use. Otherwise a `default` that 0.5.0 had stored would begin to act on some nodes in the middle of an upgrade.

## Never clashing

Merges run on features without their generated fields, and then put those back: the UUID that the map has, the measures of the side whose shape is kept, and my time and name if anything of mine is left.
So the merge of pieces needed no change. Filtering `contested` afterwards looked simpler, but would have laid the whole road's length over each piece, as if a colleague had fixed it.

A shard decides by an edit's fields whether it merges. The first idea was to leave the generated ones out of those. That is not serializable: the same fields reconstruct what the workspace's searches saw, so a search for
`metres < 100 AND speed = 30` would be judged by the length of the base. The note therefore keeps them, and names them apart. It also has a hash of each rule that completed it, since a landing cannot fill in an edit from before the rule.

## UUIDs

| Design | Against |
| --- | --- |
| Always make a new one | An import loses its UUIDs, and a tablet cannot refer to a road that it has just drawn |
| A new one for recognised pieces | Plain QGIS sends the piece in a request of its own, which is the very case |
| Keep what is sent, unless another has it | One more search of the index, for a new feature that brings one |

The search is only a guess, and the unique key checks it. If that finds a rival, the request is planned again, until the same violations come twice.
In a workspace the search lays the edits over the present map, since the base is kept only inside its bbox.

A read-only field of the format `uuid` is generated without being asked: nobody else can give it a value, and JSON Schema says that the server manages it.

## What else compared features

An import recognises a repeat by a record's bytes, and a QGIS save its own write by a hash. Both would have missed every filled feature, and the import would have stored its file twice. They now compare without what is filled in.
The recognition of pieces asks for a value in common, which an author would nearly always have been.

## Not built

Existing features are not rewritten when a field is added. That would be a commit of any size by nobody, past rights and approval. `fill` in the Python client does it as its caller, in a workspace if need be.
