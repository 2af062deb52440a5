# Pieces: a split never loses a colleague's fix

The rule and the merge have since been replaced: see [doubts.md](doubts.md).

## The problem

A road of 400 m was split while a colleague lowered its limit. Both landed, and 150 m kept the old limit, with no clash, by sync in either order, by a workspace whose `track` left out the field, and by a plain `merge`.
Two rival splits landed 521 m of a 401 m road. An independent tester (a model) found these. Only the map page knew of pieces: it guessed them in the browser, and patched them in a second request after the rebase.

## Where the knowledge is kept

The hard case is the tablet that fixed a field a month ago. It sends an ETag and one old value, and the cluster may keep no history at all. So the record must be permanent, and be found from the feature's id.

| Option | Why not |
| --- | --- |
| A source id inside each piece's bytes | It reaches the feed and backups for free, but changes the encoding that every binary client decodes, and leads from the piece to the road. The tablet needs the other direction |
| In the stamps of history | They end with the version, and exist only where history is on. Lasting stamps also make every later fix of the collection look one up |
| Recognising again at merge time, from geometry | The tablet has not sent its geometry, and a piece that was moved afterwards is lost. This was the map page's way |
| A hidden companion collection | Overlays would land it for free, but every look-up of a collection would need an exception |
| **A note of its own kind at the feature's home** | Chosen. A change writes *ties* at both ends, and the home appends them to a *pedigree* with the commit's time |

The shard appends, not the coordinator. A landing does not carry its rows, and cannot know its timestamp or what the pedigree holds by then. Ties are rows beside a workspace's edits and not inside them, since a huge
transaction has staged its edits before it knows what they are tied to.

Nothing new is checked at a vote. A pedigree changes only in a commit that writes its feature, so the checks on that feature's version cover it.

## When a workspace's pieces are recognised

At the write, not at the landing. A landing would have to read every edit, and a piece that was moved after the split would no longer lie on the road. A GIS sends the shortened road and the piece in separate requests,
so a write asks the shards for the workspace's earlier edits that touch it. It does so only if the workspace has made a kind of change that could pair with it: a load of inserts alone, or of reshapings alone, asks nothing.

## A family is always a clash in a workspace

A landing could have merged pieces by itself, as it merges fields. It would then write features that the workspace never named, under holds, rights, rules and approval, all in the commit's hottest path.
A rebase already does all that, and ends an approval. So a family is listed, and `merge` answers it. That costs one more request, and only under a race.

## The rule

"Wholly on what was lost" was the first idea. It misses a piece whose end was snapped elsewhere in the same offline session, and a miss is a silent loss, while a false piece at worst takes a value that its ground had.
So it is "more than half". Two false pieces seemed likely enough to exclude: a house in a cleared wood, and a tunnel under a deleted road.

A join spreads or drops a fix of one source, whichever way it is merged, so that is contested. Laying the fix over the whole joined road would have given a limit to a stretch that nobody had surveyed.

## Wrong guesses

- That an ETag dates every edit. A checkout has none after an answered clash, and an export's second round has the first round's. The first would have missed pieces, and the second took the file's own split for a colleague's.
  Hence `since`, and the hash of the shape that each event left.
- That a sync's usual base would do. It has only the fields that were changed, so a piece's 50 could be the base's or the surveyor's. Hence `was`. Without it, such a piece is contested.
- That two lines share a stretch only if an edge of one lies on the other. Lines of two vertices that overlap in part have no such edge. The simulator found a fix that missed a joined road for that reason, within 100 seeds.
  An independent tester (a model) then found the same in the rule itself, and a road of two vertices whose cut was snapped aside. Hence the cutting of edges, and "fills the gap".
- That a revert may leave out what is as before. A piece that has been joined to its neighbour is absent, as before the split, yet restoring the road doubled its ground. The simulator found that too.
- That a neighbour which "mine" brings back from a join is just as the client holds it. That dropped their fix of the joined road, so a checkout or an import now shows the server that feature and asks again.
  An import also sent its own fix of the neighbour first, which spread over the join. With `--overwrite`, a file's other edits now wait for its splits. An independent tester (a model) found both.
- That two equal joins agree. Each may have kept another source's value.

## Ground that passes between two that stay

A split whose piece is joined to a neighbour, in one change, adds and deletes nothing. At first it was left out, for fear that every bulk reshaping would compare neighbours and every moved border would contest a fix. It lost a fix on seven eighths of a road.

| Test for a tie | Why not |
| --- | --- |
| Any area that one lost and the other gained | A shift of all parcels by 30 cm makes one family of the map, at an overlay for each pair |
| More than half of what one gained | The same: a shifted parcel gains only its neighbours' ground |
| **A new vertex on the other's old line or outline** | Chosen. A cut leaves one, and a dragged border or a generalised one does not. It needs no overlay |

A grid of parcels that is shifted along its own axis passes even that test, so two features whose boxes have both moved and kept their size are not compared. The boxes tell that without decoding anything, and a workspace that has only shifted features asks the shards nothing.

## A piece from before a rebase

The fix is in the new base before anything ties the piece to the road, and the old base is released. To tie at the rebase would have made a piece of every line that is drawn along another.
So an edit keeps the time of the map on which it was begun. If its source turns out to be newer, the fields in which they differ are contested, since the old values are gone.

## A revert against a later join

The neighbour's earlier shape is read from history, just before the join. Subtracting geometry would always work, but gives a shape that nobody drew. Without history `"mine"` is refused.

A revert also leaves out what looks as it did before, unless it has since been tied to other features. That missed pieces which had gone back into their road, after which the road was cut up anew and deleted: it came back over the new pieces. The simulator found it, and the look now goes one step further.


## "mine" undid a fix of the feature itself

`varde bench`'s oracle found roads whose `survey` had gone back to the base's value, after long edits that only reshaped them. There were two causes.

- "A value that was given to only a part cannot stand for all" was also applied to the feature's own value, so `"mine"` put back what the editor had never touched. Now a field that they changed on a feature which both keep merges as if there were no family.
  The price: that value then covers the ground which the feature has taken. It is contested, so the editor has seen it. The checker had allowed `"mine"` anything on cells that the editor left alone, and so missed this.
- The first guess was that the rule of ties is too loose. But generated roads overlap the next block's on one axis, and their sway is clamped to the same bounds, so a redrawn one can run exactly along a neighbour's old course. That is ground passing, and the rule stays.

Three nodes, 200,000 features, `--hot-city`, 25 s, about 10,000 answers checked in each run:

| Wrong answers | One edit at a time, all contested | Ten at a time, 70% contested |
| --- | --: | --: |
| Before | 93 | 47, and 1 needless refusal |
| The merge mended | 0 | 38 |
| Redrawn roads also moved to one side, which only hid the next fault | 0 | 0 and 0 |

## "mine" undid a colleague's redrawing of a neighbour

The 38 had an older shape under a newer `shape` field. A colleague had redrawn two roads, and one ran along a few metres of the other's old course. An edit that had redrawn only one of them answered `"mine"`, and the whole family took its shapes.
So the other road lost all of the colleague's work for the sake of those metres, and the listing showed nothing contested on it.

| Option | Why not |
| --- | --- |
| Tie fewer reshaped features | A missed tie halves a fix in silence |
| Put a neighbour back only if my shapes have the very ground that it took | If I have also moved my road by a metre, the stretch is doubled all the same |
| Cut the stretch out of the neighbour | A shape that nobody drew |
| **Leave one that is drawn anew, and contest the shape of any other** | Chosen. The tie is dropped for that merge alone, which also stops the answer from spreading along a chain of neighbours |

The oracle knew no families either. Its editor now redraws a neighbour whose shape the listing contests, and notes a survey that a road inherits with its ground. Anything else that an answer changes is still wrong.
With that editor and the overlapping roads, the old server gave 30 wrong answers in 10,065, and the mended one none in 10,131.

## Defaults

An independent tester (a model) found two faults. A default counted as a value in common, so a house became a piece of a wood. And a sync inserts a piece after merging it, so a field that a colleague had cleared got its default.
A flag on the write would have changed a format. Instead defaults now belong to the write that adds a feature, and the sync follows its insert with an update.

## A stretch that changes hands and moves

A piece with several relatives was merged only with those that it touches. If a short stretch passed from one road to the next, and their junction was then moved, it touched nothing. A fix of the first road missed it, and one of the second spread over it, both in silence.

| Option | Why not |
| --- | --- |
| Keep all relatives unless the piece lies wholly on those that it touches | Any moved vertex would contest the fixes of roads that have lost nothing |
| Treat such a relative like one that it touches | `"mine"` would withhold a fix from a whole piece for the sake of a guess |
| **Suspect a relative only if it has also lost ground that no piece has, and let that only contest and tie** | Chosen |

The checker's lines were straight, so it could not see this. One track now has junctions that move. With moves at random, 200 seeds missed the fault. With a move right after a cell has changed hands, 3 of 65 catch it.
Those seeds also showed that the checker judged a revert of a spread fix by a cell's value at the undone commit, where the value before the join is right too.

One seed in 400 then lost a cell. A neighbour of two cells gave one away, and the move of its junction swung both, so it counted as drawn anew and `"mine"` left it. Now a line that meets its relatives end to end, both before and after, is never drawn anew.
