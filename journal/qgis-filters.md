# Which filters QGIS may send

**Problem.** QGIS 3.44 compiles a layer's filter to CQL2 and trusts the answer. Its requests, logged inside QGIS, and its source
(`QgsOapifCql2TextExpressionCompiler`, `computeFilter`, `QgsExpressionNodeColumnRef::dump`) show these faults:

| Filter | Request | Rows, of n = 1, 2, 3 | Cause |
| --- | --- | --- | --- |
| `"n" > 0 AND abs("n") = 1` | `(n > 0)` | All, not 1 | After a partial compilation it clears the part to be tested locally |
| `"n" // 2 = 1` | `((n / 2) = 1)`, the same as for `/` | 2, not 2 and 3 | Both operators compile to `/` |
| `abs("end") = 1` | No filter | None, not 1 | It tests the expression as written out again, which leaves `end` unquoted |
| `"TRUE" = 5` | `(TRUE = 5)` | None | It quotes no name of letters |

The first was found late. Our test of it passed only because the side that was sent already selected the right row. Leaving `ILIKE` to QGIS,
which was meant to mend how `ß` matches, had made it worse: `a AND b ILIKE c` lost its second half.

**Options.** The server learns of none of the first three, so it can only choose what QGIS may send.

| Offer | Wrong |
| --- | --- |
| Every field | The first three |
| No CQL2 | Every filter on a keyword's field. Tests of date fields arrive as `datetime`, without the field |
| CQL2 without queryables | Every filter on a keyword's field, and `a AND TRUE` |
| Only keywords' fields | `"end" = 1 AND "n" = 2`, which is an ordinary filter |
| Keywords' fields under other names | Nothing, but exports, pasted features and styles would have other names than the data |

**Choice.** A collection offers no queryables, unless it has a keyword's field; then it offers all. The price is that QGIS fetches
what it filters away. In the second kind of collection the first three faults remain. Refusing its filters would also stop drawing and selecting, which
send the same requests and are right, since there QGIS tests the whole expression afterwards. For the same reason a bare `TRUE` is served,
while `(1 = 1)`, which only a layer's filter sends, is refused.

Renaming such fields was weighed again, as the only way to prevent these. It would make a paste from another layer drop the field's values in silence, and a saved project's
filter on the old name would still show nothing. That trades a wrong view for lost data.

A collection without such a field or a declared date is not offered CQL2 at all, which mends `a AND TRUE` there. The conformance classes belong to the
whole service, so the request for the collection leaves a note under the layer's [opening](qgis-saves.md). If that fails, CQL2 is offered.

The fourth is mended through the queryables. QGIS matches them in any case and sends their spelling, so `TRUE` is listed as `tRUE`, and the
parser reads that back. Names that differ only in case are left out, since QGIS sent `Ref` for `"ref"`.

## Indexes

Without CQL2, QGIS sends each `"field" = literal` of a top-level `AND` as a parameter of that name, if the OpenAPI document lists it for the collection. Unlike its CQL2 compiler, that code keeps the rest
to test itself. So indexed fields are offered that way, and none of the faults above returns. Offering them as CQL2 queryables would serve `IN` and `LIKE` too, but brings back the first.

Only `string` and `integer` are offered: for `number` QGIS writes a double with six digits. GDAL within QGIS reads the same document, and would send those fields in an older CQL,
although its own `=` ignores case. The parameters therefore stand behind a JSON pointer with an empty step, which QGIS follows and GDAL does not.

That offer was withdrawn after 0.4.0: see [the bug](bugs/qgis-garbles-joined-parameters.md).

A second reading of QGIS's downloader found no safe part of it. With one offered field of six or more letters, the joined request could be mended. But QGIS reads past the end of a list whenever
a selection has more offered tests than the layer's filter, which `a = 1 AND a = 2` does with one field. That is a crash before any request.
