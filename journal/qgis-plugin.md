# The QGIS plugin

QGIS's own provider for OGC API - Features sends a save as a request or two for each feature. 300 roads took 5.3 s, a refusal left the save half done, and a look-up by an indexed
number among 3 million features was stopped after 90 s. Workspaces needed a terminal. `src/api/compat` had 2,251 lines of guesses about what QGIS meant, and could do no more.

## A provider, or a cache behind an ordinary layer

Both were built. The cache is `Cache` in `scripts/bench/desktop_session.py`: a layer in memory that is filled for each view, and whose edit buffer is sent with ETags.

| Seconds, over three runs on a crowded machine | Provider | Cache | PostGIS |
| --- | --: | --: | --: |
| Save 300 roads | 0.13-0.20 | 0.03-0.05 | 0.07-0.17 |
| Open and draw 1,000 features of 3 million | 0.6-0.8 | 0.3 | 0.3-0.5 |
| Open and draw 19,000 | 2.1-3.0 | 1.6-1.8 | 0.6-0.7 |
| Draw those again | 0.9-1.4 | 0.3-0.4 | 0.4-0.5 |
| Look up 20 numbers | All, in 0.01 each | None found | All, in 0.002 each |

An earlier set of runs had saves of 0.10-0.20 s, of which three just passed 0.2, and 1.6-2.4 s for the 19,000. Its first view at 1:500,000 took 7.8 s and lacked tiles, since the server was drawing its pyramid.
The plugin now asks for the pyramid as the layer opens, and draws again when it is there.

The cache redraws in a third of the time, since QGIS calls Python once for each feature of a provider. Its save is quicker because it does less: it checks no neighbours.
But QGIS takes such a layer for the whole collection. Its count, table, expressions and exports all gave only what had been drawn, with no error: it found 0 or 1 of 20 numbers.
Mending that means catching each of QGIS's tools. A project would also have to rebuild the layer, and QGIS would clear its buffer before or after our save, with no way for Python to stop it (`setAllowCommit` is not in the bindings).
So the provider was kept, with a cache of the last eight answers inside it.

## One transaction out of QGIS's many calls

QGIS saves layer by layer, in up to four calls each, and drops each part of its buffer when that call succeeds.

| Option | Verdict |
| --- | --- |
| Send from `beforeCommitChanges` | It runs before QGIS's own geometry checks and other plugins' handlers, so the save could be stored and then vetoed |
| `QgsTransaction` | It is built around SQL and savepoints. Not tried |
| The first call sends every layer's buffer, and then has the others committed | Another layer's checks would come after its edits were stored |
| The first call commits the next layer, and the innermost sends | Chosen. Every layer has passed its checks, and none has lost an edit |

## What the user saw

Each write has the ETag of the version that its user first saw since the last save. The layer goes on to show colleagues' changes, but a form or a dragged vertex may rest on the old one,
and QGIS does not say which. The price is a needless question when the user had seen the new version and changed the same field.

The receipts of the drawn views would have refused a save for any fix on the screen. Instead a save searches once, without fields, for the shapes that touch its old and new ones, compares them with what was shown, and sends that receipt.
In a workspace that is also all that the edit depends on, so drawing needs no tracking and writes nothing. It costs about 0.07 s of a save of 300 roads.

An unanswered save is withdrawn by its key before the next one. If it had arrived, the next save sends only the difference from it, so the user can go on editing meanwhile.

## What each change gained

| Change | Before | After |
| --- | --: | --: |
| Processor time of a save: the boxes of 10,500 seen lines with NumPy, not five calls each into QGIS | 0.15 s | 0.09 s |
| A city at 1:25,000: no outlines in tiles | 2.4 s | 1.9 s |
| The same: tiles up to zoom 12, not 13 | 1.9 s | 0.9 s |
| 15,600 lines and polygons: their two layers share the pages | 1.9-2.1 s | 1.7-1.8 s |

Testing all lines against one prepared geometry gained nothing that showed in the noise. We first blamed slow drawing on threads handing Python's lock to and fro, but drawing two layers in turn takes as long as drawing them together.
It is plain work: about 30 µs to fetch and decode a feature, and 30 µs more than an ordinary layer to hand it over. That keeps a dense view just inside 1:10,000 above the aim of 2 s.
Handing QGIS an iterator of its own over a kept answer would mend the second part, but its layers in memory choose their own feature numbers.

## Surprises

- A field whose type is named `json` is saved as null by QGIS's form, although nobody touched it. Such fields are now named `string`.
- A layer's first reads went with the connection's session token, and so could lag. One new collection in 40 then opened as a table without shapes. A layer now catches up as it opens.
- A drop-down list gives its code as text, and QGIS does not convert it. A field of integers so got `"2"`. No test had chosen from a real list.
- QGIS's merge also rounds a fraction in a field of integers, and may store the result as a new feature. The fraction is put back as a form's is.
- `rollBack(False)` sends `editingStopped` although editing goes on. The plugin then let newer versions replace what had been seen, and overwrote a colleague. The seeded test found it in its first run.
- That test also found that a piece was no longer known as one after it had been moved. Pieces are now noted when they are made.
- The bindings never delete the iterator that a Python source returns, which leaked one for each request.
- QGIS's store of credentials leaves an error in the calling thread's OpenSSL, which failed that thread's next HTTPS read in Python. Tokens are asked for on a thread of their own.
- `QAction.trigger()` keeps Python's lock. A script that closes the project that way waits for ever for a drawing thread that needs the lock. A click does not.
- conda-forge's QGIS 3.44.7 crashes in QCA as it exits, also without the plugin.
- QGIS straightens a drawn or pasted curve before the buffer sees it, unless the layer's type is curved. Declaring that would have made curves of every export, so the plugin watches the tool and the clipboard.

## What a form did not mean

An independent tester (a model) found that a form stored 3 for an untouched 2.5 in a field of integers, cleared the text `NULL`, and cut long text. QGIS writes each box whose content differs from the feature's value.
A form that stayed open across a save also overwrote a colleague, since the layer had moved on and the form had not.

| Option | Verdict |
| --- | --- |
| At the save, drop a value that is what a box makes of the old one | It would drop a 3 that was really typed, and a split would have copied the wrong value by then. Not built |
| A widget of our own | Projects would need it, and users choose other widgets. Not built |
| Look at the open boxes as each edit command begins | Chosen. An untouched box's value is put back within the same step of Undo, and what a typed box showed becomes the edit's base |

The first version asked each box for its layer, and crashed on a form that had outlasted its own. Each layer's fields now carry a mark.

## Who merges an unsaved edit

At first the plugin did, since a transaction does not merge. It found a colleague's pieces by their places, and then also in the history. That was a second merge beside the server's, and a weaker one:
*Keep mine* after a colleague's join left the joined road over the restored one, and a moved piece missed a value once its split had left the history.

| Option | Verdict |
| --- | --- |
| Mend both cases in the plugin | It would need the pedigrees, and a copy of `family.cc` |
| Save through `/sync`, with receipts added to it | The server would merge by itself, but the user must be asked about some merges that it does not contest. New features would need ids before they are saved, and a refusal by the rules could not name its write |
| Let a transaction merge | A second path for retries and rounds in the busiest route |
| `/sync?preview=true` merges and writes nothing. The plugin then commits the result with its ETags and receipts | Chosen. It is 20 lines in the server, and costs a request only when a save is stale |

The plugin still says what the user meant (`intent.py`), since only it knows which versions were shown, and still decides when to ask. It asks about every new shape, although the server would merge a value into it,
because QGIS without the plugin sends a split as two commits that nothing ties. The search by place gave such a piece the user's value. That guess is gone, and the guide lists the limit.

The server's rule differs in one case. A piece of mine that lies over two of theirs used to take the value at its middle. Now it keeps its own, and the question names what is dropped.

To take ground back from a join, the server needs the other feature's old shape, which only the client has. A layer may first have fetched that feature after the join, and sending that would double the ground again.
So the reply says when the feature was tied, and only an older version is sent.

### In a shared workspace

Seeds 4 and 6 then offered only *Keep theirs* for a road that a colleague had merely reshaped. A workspace's ties lead from its base, and their row is rewritten with each reshaping.
So a piece that the user had long seen passed for a new one, a piece of a piece was tied to the base's road and not to its parent, and what the workspace had drawn itself had no ties at all.

| Option | Verdict |
| --- | --- |
| The client says which pieces it has seen | It mends the first case only |
| Find the pieces by their places again | That was the guess which had just been removed |
| Each write's own splits and joins, with their times, beside the net ties | Chosen. A preview follows those as it follows the live map's. Syncs come from copies of the live map, and keep to the net ties |

## Where a view's time went

Among 3 million features, the server took 25 ms of a view at 1:9,900, and QGIS with nothing to draw took 0.15 s for the tiles of any wider one. The rest was QGIS and Python. Each pair is one run on a crowded machine.

| Change | Before | After |
| --- | --: | --: |
| 1:100,000: zooms by the layer's latitude. QGIS reckons with 256 pixels at the equator, and so drew 16 cells to a pixel | 1.9 s | 0.45 s |
| 1:50,000, likewise | 2.2 s | 0.7 s |
| 1:25,000: a line's style no longer draws each polygon's outline too | 2.2 s | 1.8 s |
| Hairlines | 2.2 s | 2.1 s, not kept |
| A layer of tiles for each kind of shape, to draw them together | 1.7 s | 2.2 s, not kept |

The benchmark also counted the 0.3 s in which QGIS closes the last project, for both databases. It no longer does.

At 1:9,900, 18,000 features took 2.2 s: 0.9 to hand over and paint, 0.4 to decode, and 0.2 to 0.4 in Python's full collections of garbage. Pausing those only puts them off, and freezing QGIS's heap is not a plugin's to do.
Two layers now share their rows, which gained nothing that showed in the noise.

With the machine's load at three times its cores, that view took 3.3 to 5.0 s, before these changes and after, while PostGIS kept to 0.7 to 1.0. Drawing it again took 1.1 to 2.3 s.
We suspect Python's lock after all: each of a feature's five calls into QGIS gives it up, and two layers' threads then wait for the scheduler. That was not measured. Letting one layer draw at a time would show it.
The save's changes (boxes found together and during the search, quicker outlines) cut a profiled save from 0.37 to 0.27 s, but nothing showed in nine timed pairs on that machine.

The first wide view waits for the pyramid, which reads every feature: about 8 s on three crowded cores. Drawing the asked tile first would not help a new layer, whose first view is all of it.
Keeping a pyramid for every large collection would cost maps without tiles 9% (`tiles.md`). So that wait stays, and the plugin says what it waits for.

## On cores of its own

With eight free cores, most of those misses were gone. What was left, with each change by itself:

| Found | Change | Before | After |
| --- | --- | --: | --: |
| One save in five met a full collection of Python's garbage, of 0.09 to 0.15 s. Slowest of 14 | The collector rests during a save and while a page is decoded. The objects of a pause count as one young collection, so full ones also get rarer | 0.26 s | 0.13 s |
| The same change, in a first view of 22,000 features | | 1.30-1.39 | 1.17-1.25 |
| Two layers drew again in 0.72 s together, and in 0.49 one after the other. So it was Python's lock after all | They take turns, 500 features at a time | 1.17-1.25 | 0.94-1.10 |
| The first wide view waited 3.8 s for the pyramid | See [tiles.md](tiles.md#the-first-pyramid) | | 1.89-2.02 |
| It was asked for only once the layer had been furnished | As the layer is added | 1.89-2.02 | 1.44-1.66 |

Three later runs, on a newly loaded map and a newer server, took 2.13, 1.85 and 1.78 s for that first view. Their saves and close views were 10 to 20% slower too, and we did not find out why.

Once the server [read each row only once](tiles.md#reading-each-row-once), ten runs on a new map took 1.07 to 1.48 s. In the real window, at 1:609,000, two took 1.21 and 1.29.

A view of 22,000 features is now 0.2 s of decoding, 0.25 of making rows and shapes, and 0.5 of handing over and painting. A layer in memory paints them in 0.15 s, which is the limit.
What stands in the way is a call into Python and three back for each feature. Writing each answer to a GeoPackage for QGIS's own provider would avoid them for plain symbols, and was not tried.

## What only the real window showed

The tests call the plugin's parts. A walk with a mouse, on the Finnish sheet and the large map, found what they could not:

- QGIS ignores a plugin's search prefix of under three letters, so the documented `vd` found nothing. A hit was also selected in whichever layer of its collection came last.
- The attribute table handles events each second, behind its own dialog. That ended ours, which came back half a second later, and each lost the clicks meant for the other. A wait now uses a dialog that is already there.
- A red "Nothing has landed" stayed up after the landing.

A second walk had two editors in two programs, with accounts, from new profiles through a clash, a review, a landing and an undo, and then a restart of QGIS and the nodes. It lost nothing, but the window said wrong things:

- QGIS's "Could not commit" stayed after *Save again* had worked, and the tab beside *Refused* came up and drew an old history.
- "Your layers went back to the live map" stayed after the user had chosen another workspace.
- A dialog cut off a reason of two lines. Tab leads from QGIS's *Username* to *Realm*, so the token went there, and the reason spoke of `VARDE_TOKEN`.

## Counting one kind of shape

A layer of a mixed collection had no count above 60,000, and listed a field's values by reading everything. Filters now have `GEOMETRY_TYPE`, which reads a geometry's first bytes, also of a coded row.
Among 3 million that count takes 0.24 to 0.34 s, against 0.14 to 0.21 without a filter. Drawing does not use it, since the layers share their pages.

## Joints

A save's receipts are read as it is sent, so the rule took the user to have seen everything. The plugin's own check of neighbours covered that only for unfiltered layers in the project.
A save now says when its place was first drawn. The start of the editing would have been simpler, but refuses a deletion beside a road that is newer than that and has been on the screen all along.
After a refused landing, a colleague's feature is read from the live map, since the workspace lacks it.

## The seeded test

`tests/qgis_plugin/test_model.py` passed 30 seeds of 40 saves. Seeds 1 to 3 caught each of these when it was taken out: the ETags (3 of 3), remembering an unanswered save (3), passing a colleague's value to pieces (3), and keeping the first version seen (2).
