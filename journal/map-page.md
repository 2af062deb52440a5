# The map page: what it may assume when a request fails

## The problem

Trials of 0.1.0 found a page that saved to the live map while it named a workspace, stored a corrected feature twice, and
showed a column called "mine" that "Keep mine" did not land. Each time the page held its own copy of a fact, and assumed that
the request which kept it true had succeeded. Nothing here was timed. The tests drive Chromium through a proxy that refuses a
request, loses its reply, or replaces the reply by a 502.

## Which map

| Option | Verdict |
| --- | --- |
| List the workspaces, then switch, and put the chooser back on failure | Not built. The chooser is still wrong while the request is on its way, and a reload has nothing to go back to. |
| Switch at once, and let the list supply only names | Chosen. A draft is bound to its map when it is made. |

The id then comes straight from the address, where `..` would have led to the live map, so it is reduced to word characters.

## A save whose reply is lost

The page kept one retry key for each edit, but a key with another body is a new request.

| Option | Verdict |
| --- | --- |
| Let the key ignore the body | Not built. The correction would be acknowledged and not applied. |
| Lock the form until the save is settled | Not built. Nobody could go on working during an outage. |
| Repeat the old request as it was, then send the difference with its `ETag` | Chosen. A colleague's change in between makes the second step fail. |

The price is that the uncorrected version is stored for a moment, even if the first try never arrived. So the old request is now withdrawn in place of that:
see [bugs/map-page-replays-a-corrected-save.md](bugs/map-page-replays-a-corrected-save.md).

## Clash cards

A merge in JavaScript would have been a second copy of the server's. The card shows the listing's `merged` and `theirs`, and
no longer shows the workspace's own version, which no answer lands. The test reads the chosen column, lands, and compares.

## Found on the way

- A click on the very middle of a point selected nothing: `isPointInStroke` is false there for a stroke wider than the circle.
- `fetch` refuses a relative URL when the page's address holds a password, so requests name the origin.
