# Telling a stale save from QGIS

**Problem.** QGIS sends no ETag, session or key, and each request comes on a new connection. It does send back the path of the landing page's `data` link.

**Choice.** That link carries a token: the signed time of opening, the workspace's base, and a random number. A write reads its feature, and goes on, with that
version as its condition, if the version is older than the opening or is the layer's own. After each write a note says that it is. A note has the form of a
transaction's retry record, so it expires, moves and is backed up with no new format. It is a second commit, which a crash can lose, and QGIS could then never finish its save. So a hash of
the write's result is noted first, and counts as the layer's own until a last note settles it. Without that last note, a colleague who restored an earlier value would be overwritten.

| Option | Why not |
| --- | --- |
| A version in each feature's id | QGIS tells cached features apart by id, so a changed one would show twice |
| Count a later read through the token as having seen the change | QGIS keeps its first copy when it pans, and a reload sends the same requests |
| Accept a stale patch that changes nothing | Two users who each add one to `lanes` would get one more lane |
| A read-only live map | Workspaces have the same fault after a rebase |

**Inserts.** The id is a hash of the token and the body, so a repeat finds its feature. A retry key would not do: a refusal under a key is final, though the
user may mend its cause elsewhere.

**A repeat or a second feature.** For each new feature QGIS 3.44 sends a `POST` and, once it has the reply, a `GET` of the new id. It stops at the first failure, and its next save
starts from the first feature. Nothing marks a save's start or end, and what the `GET` returns goes into a copy that a failed save drops.

| Requests | Meaning | Answer |
| --- | --- | --- |
| A, A without a `GET` between | The reply was lost | The same feature |
| A, a refused B, A | A repeated save | The same feature, once for each refusal, and only before anything new |
| A, A | Two equal features, or a save whose B never reached Varde | 409 with the reason |
| A, a refused B, C | B mended, A changed, or another feature | 409 once, unless C has B's shape, or values that only B has had |

The third row cannot be told apart, so either guess loses a feature or hides a twin. The refusal itself begins a new try. Equal features in one save are then refused every time, and a save
that broke off goes through at the second try. A lone copy that is saved again unchanged, after the message, stores nothing. Refusing that for ever would make the user pick hundreds of stored features
out of the edit buffer after any dropped connection. Taking the first form of a changed feature away was rejected: it may belong to an earlier save that succeeded.
The state is write-once notes, since retry records are never rewritten.

Since 0.4.0 the first and third rows are refused until the user says which is meant: see [profiles.md](profiles.md).

**A refused save is partial.** QGIS sends all changed shapes, then values and deletions, then new features. A 412 in between leaves a split feature shortened. Varde cannot hold the
first requests back or undo them, since they look like a whole save that QGIS has reported as done.

**Values.** QGIS has GDAL type each page by itself, converts to the layer's types through text, and keeps the result in SQLite. Only numbers and text
survive that (a null truth value comes back as false), so all else is shown as JSON text. That needs no survey for each page. Text that looks like a date is sent as a list of one, which GDAL
leaves alone and QGIS unwraps. On saving, the old value or the feature that was split settles a value's type, and otherwise the field's other values do.

**GDAL** gets a token too. A host remembers the layers whose schema or sample it refused, and refuses their pages. Remembering those that it served would also
catch a proxy's own 503, but would refuse sound reads after every reconnection.

**A merge that keeps the other's unique key** cannot be helped. QGIS sends the shape, the values and the deletion, and stops at the values' 422. Those two requests are also an enlargement with a mistyped key,
so deleting the key's holder would be a guess. Undoing the shape is worse: QGIS counts it as saved, so the mended save would delete the other feature and leave a hole.
