# A request was mixed up with another's check of rules

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A new title erased the schema that waited for a check | The old schema was laid over the waiting terms | Only a request that names a schema does that |
| Calling off a change of keys ended the old key | What was left of the proposal became the rules | The request is applied to the rules that stand |
| An unenforced schema got 422 for another's key | Any request with a schema joined the proposal | It joins only if it asks for some of it |
| Dropping a key got 422 for another's new key | A request joined the proposal unless it changed nothing by itself | It is carried out apart if it needs no check |
| A `PATCH` that a deletion had refused took effect after an undelete | The proposal came back with the collection | It is left out |

**Tests.** `BesideACheck.*`. The fixes cost nothing.
