# Doubts: a guess may only ask

## The problem

0.6.0 tied two features by one guess from geometry, and acted on both its answers in silence ([pieces.md](pieces.md)). An independent tester (a model) measured that on real data.
A new house got the fix of the one that it replaced 96 times in 100. A split that was then moved by half a metre lost a colleague's fix 11 to 100 times in 100. No threshold mends both, since each pulls it the other way.
The overlays behind the guess had no budget: reloading 17,244 polygons got 504.

## The options

| Option | Why not |
| --- | --- |
| Other thresholds, and more exceptions | Each earlier patch did that |
| Only stated ties | Files and stock QGIS cannot state one, so every plain split would lose fixes or ask |
| Doubt by boxes alone | A deleted diagonal road would be held up by any road that is drawn in its box. It is kept as what the budget falls back on |
| **Sure if stated or exact, in doubt if near, and a doubt only asks** | Chosen |

## Exact, without an overlay

Each feature's lost and gained edges are sorted together, and equal ones cancel. Only the rest is cut at each other's ends, within 2 mm, and cancels again. So a plain split costs about a sort.
For lines, the edges say whose ground is whose. For polygons a zero sum does not: three that shift two borders also cancel. So they are sure only as one split, one join or two neighbours.

Exact shapes do not make a piece: a footpath on a closed road is exact too. Where no id stays, values decide whether it is sure. They never make a tie sure by themselves.

## The merge

It reads no coordinate. A piece lies on all of the other side's features that have a source in common with it, and gets a value only if all were given it. That asks more after a join and a new split than 0.6.0 did.
In return `"mine"` is one side's shapes, whole, and the exceptions for redrawn neighbours are gone.

`"mine"` does not spread a fix to a neighbour that took ground while the fixed feature still stands. A file does not know whether the neighbour's value is a colleague's change, and every way in should give one map.

## Old ties, and old nodes

A tie of format 6 does not say whether it was guessed, so it is in doubt. The cost is one question for each edit that meets a split from before the upgrade.
A node of 0.6.0 takes every tie for sure. Leaving doubts out until format 7 would have lost fixes for good, and refusing them would have stopped ordinary edits.
So until then a doubtful piece is written as not new, which that release reads as a join, and asks about. In a workspace it is also marked as stale, which that release contests by the fields that differ.
If none differs, an old node's rebase still gives it the fix, as it would a piece of its own finding.

## What went wrong on the way

- **Following a doubt one step only** would keep a redrawn town from being one clash. But then a family depends on the member from which it is reached, and `"mine"` leaves holes at its rim.
  All ties are followed. Instead, a deleted and an added feature with nearly one box are tied only to each other.
- **Following all doubts** still chained a resurveyed town through its junctions. An independent tester (a model) had `"mine"` for one field delete 5,073 of a colleague's 5,134 new roads.
  Past 16 guessed pieces, a family's doubts are now dropped, and each edited feature is contested alone.
- **Any nearness** made `"theirs"` drop a footpath that was drawn where my road had been, which three tests of the map page forbid. Beside a feature that stays, one with only other values is now a stranger.
  That is a guess which acts in silence, for a piece that is both adjusted and given all new values. It is not made for a deleted feature, where it would cost signs.
- **Dropping heights.** The simulator's main workload keeps its features apart by them, and a tunnel is no piece of the road above. They stay. Merging a feature's old and new heights into one range failed 2 seeds in 150.
- **A limit in bytes** put 42,036 plain splits in doubt, because of their fields. It is in edges now.
- **A cut 3 mm from a vertex** left a sliver whose edge was gained twice. It was one of 100 real polygons.
- **A second tester (a model)** found five more. One limit on cutting for a whole change put plain splits in doubt beside 70,000 smoothed vertices, so features with few changed edges are now always cut.
  A workspace kept a doubt that a later request had explained, missed one that it had caused, and compared pieces with the base's values instead of the last. Five metres were two from east to west at 70° N.
  Tracing also fetched a whole resurvey, and now follows doubts for 40 steps.
- **A sure tie on top of a doubt** made a replacement a piece. A doubt now stays.

## Figures

One node with one thread, on a shared machine, in seconds. Ranges are of three runs in turn. 0.6.0 ran once.

| One transaction | 0.5.0 | 0.6.0 | Now |
| --- | --- | --- | --- |
| Splits one road (median of 300) | 0.002 to 0.003 | 0.002 | 0.003 |
| Reloads 17,244 polygons | 0.58 to 0.65 | 504 | 0.72 to 0.81 |
| Likewise, with every vertex moved by up to 40 cm | 0.55 to 0.70 | 504 | 1.08 to 1.20 |
| Moves those vertices in place | 0.44 to 0.53 | 4.4 | 0.60 to 0.67 |
| Splits 42,036 roads | 1.3 to 1.8 | 2.4 | 2.6, in one run |

The tester's random player, with no race, on three roads with signs that are joined, split and nudged in crowded turns, had 13 of 114 syncs and 1 of 86 workspaces refused for a sign.
Most were adjusted joins, whose signs must now be moved by hand.

## Left

- A client sends `"mine"` as a fresh edit, so its ties are recognised anew. A piece that lay over 5 m off is then untied. Test: `tests/pieces/test_open_doubts.py`.
- A file that fixes a field and then replaces the feature by two new ones has them in doubt, since it shows only the old values.
- A pedigree is still rewritten whole. The limit on stated ties makes a large one cost its maker as much as its size.
