# Telling a stale save from QGIS

**Problem.** QGIS sends no ETag, session or key, and each request comes on a new connection. It does send back the path of the landing page's `data` link.

**Choice.** That link carries a token: the signed time of opening, the workspace's base, and a random number. A write reads its feature, and goes on, with that
version as its condition, if the version is older than the opening or is the layer's own. After each write a note says that it is. A note has the form of a
transaction's retry record, so it expires, moves and is backed up with no new format. It is a second commit; if that is lost, a later save is refused needlessly.

| Option | Why not |
| --- | --- |
| A version in each feature's id | QGIS tells cached features apart by id, so a changed one would show twice |
| Count a later read through the token as having seen the change | QGIS keeps its first copy when it pans, and a reload sends the same requests |
| Accept a stale patch that changes nothing | Two users who each add one to `lanes` would get one more lane |
| A read-only live map | Workspaces have the same fault after a rebase |

**Inserts.** The id is a hash of the token and the body, so a repeat finds its feature. A retry key would not do: a refusal under a key is final, though the
user may mend its cause elsewhere. Two features that are exactly alike send what a repeated save sends, if the failure between never reached Varde. They are
stored as one, since hidden twins after any failed save are the commoner harm.

**Values.** QGIS has GDAL type each page by itself, converts to the layer's types through text, and keeps the result in SQLite. Only truth values, numbers and text
survive that, so all else is shown as JSON text. That needs no survey for each page. Text that looks like a date is sent as a list of one, which GDAL
leaves alone and QGIS unwraps. On saving, the old value or the feature that was split settles a value's type, and otherwise the field's other values do.

**GDAL** gets a token too. A host remembers the layers whose schema or sample it refused, and refuses their pages. Remembering those that it served would also
catch a proxy's own 503, but would refuse sound reads after every reconnection.
