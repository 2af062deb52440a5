# Joints: a network stays whole under racing edits

## The problem

One workspace moved a junction while another attached a road. The clash said only "was inserted", nothing was contested, and `merge` landed the road detached. By sync there was no clash at all.
QGIS moved a junction of four roads in four requests, and left it torn in three cases of four. An independent tester (a model) found these.
A rule against dangling ends would not serve: 1,943 of the 8,414 junctions of a Finnish sheet are dead ends. So the rule is about change.

## Three refusals, and what each must know

| Refusal | Needs |
| --- | --- |
| Ends that met come apart | Only the live map. It is read at the places where ends leave or arrive, and that becomes the commit's premises, as for `noOverlap` |
| Only unseen ends are left | When the writer looked. A version that is older than that settles it. History is asked only if every other line there is newer |
| A snapped end meets nothing | That an end was there when the writer looked |

The last is the hard one, since a tablet may have looked a month ago, and the map as it is shows nothing at that place.

| Option | Why not |
| --- | --- |
| Read the old snapshot | There may be no history. A workspace's first base is released by its first rebase |
| The client lists the ends that it snapped | Three implementations, in the checkout, the import and the plugin, and none for other clients |
| A workspace records at each write what its ends meet | A search for each write, and it does nothing for a sync |
| **A note where the last end leaves a place** | Chosen. A client tells only one time, which it has already |

The note is a pedigree under an id that is made from the place. So it is appended blindly, staged, folded, backed up and archived by code that was there.
It lies in the shard whose region lock orders its writers.

## Saying that ends part

A member of each write would have had to be stored in a workspace, be carried by binary rows, and name a feature that a deletion has already removed. A header serves every route alike.
A bare "yes" would also waive a road that is attached between the refusal and the answer. So a token is a hash of the place and of the features that stand there, and `all` waives only the first refusal.

## Which end went where

A feature has no named ends. Those that it loses are paired in order with those that it gains. Pairing by distance fails for a shift that is longer than the road, and pairing by direction fails for the middle piece of a hairpin.
Letting any gained end do misses a tear between two roads that share both their ends.

A split needs no ties: the shortened road's new end leads back to the junction through added lines. So the check does not depend on how pieces are recognised.

## A deleted line that comes back

A workspace moved one end off a junction, a colleague deleted that road, and `"mine"` brought it back as an addition, which parts nothing. The simulator found it.
To keep the old ends in the workspace's edit would have done nothing for a sync. So a deletion notes the ends at the line's home, and an addition under an id that the client gave reads that note. If the junction has moved on since, the note at the place tells.

## A split or a join that is undone

A workspace moved one end off a junction, and a colleague split that road so that the new piece had the junction. `"mine"` then deleted the piece and moved the road's end away from the cut, and each of those is allowed. To undo a join at that junction tore it likewise. The simulator found both.

The commit alone cannot tell this from a deletion beside a reshaping, so following the deleted piece's heirs would refuse honest edits. Instead a split or a join notes the line's ends as a deletion does, and a write reads the first such note since its writer looked, if the line is newer than that.
A plain move of a junction leaves no such note, since the live map's junction answers for it.

A writer may have seen more than it says, as a second import of one export has. So an old end does not count if the live map has its new place already, or if other lines live on where it leaves.

## A join that keeps neither road

To delete two roads at a side road and add one in their place moved no end, so it landed. An independent tester (a model) found it.
Now the check follows the deleted lines away from a junction at which ends stay. It is torn if new lines, or a moved end, connect what it reaches by two different ways.
Looking for the junction among the new line's vertices would miss a join that drops the vertex, which is refused if it keeps an id. The price is that a bypass which replaces two roads needs a token.

The first model objected to any end on another road's inner vertex. That also blamed a commit that deleted one road and added one, beside which a revert had brought back the other. No ends part there, so the model now judges each commit. The doubled road is a known issue.

The simulator draws such joins only in seeds that also race pieces, so that the others play as they did. With them, `--zones --seed 45` met [the wait of small nodes after a zone's loss](open-bugs.md#found-by-seeds), which is still open.

## What a sync gives up

A checkout split a road and attached another at the cut. After `"theirs"` it sent only the attachment, at a place that the server had never heard of. A rebase leaves a note for that, but a checkout answers by itself.
So the checkout remembers such places and names them in a header. A write to a workspace turns the header into a rebase's notes, since a reviewer or the owner may commit it without the file. The QGIS plugin sends it too. Refusing in the client would have needed the rule, the network and the live map there.

## Edits from before the rule

No place has a note for what left it earlier. The catalogue keeps the time from which notes are complete, and an older edit's new places are searched in the map that it was drawn on.
Without history nothing can tell, so a lone new end is refused with a token. To refuse ends that meet each other too would have stopped every old split and move.

## Wrong guesses

- That a line which returns to a place it had left may always do so. Two roads had moved, and one was then deleted and brought back by "mine": it landed alone at the old place. Now only the very version that the move made may go back.
- That the live map's notes would do. A workspace splits a road, attaches another at the cut, and gives the split up. That place was never on the map. So a rebase leaves notes in its workspace.
- That a note folds as a feature's ties do. Those are dropped unless the feature is written, and nothing rehearsed the disk reads for one that has no feature. The simulator found the second in its third seed.

## A real sheet

Eight clients raced moves, attachments, deletions, splits, joins and fixes on 10,509 Finnish roads for ten minutes, by transactions, workspaces and syncs, through 48 kills and pauses of nodes.
Of 8,735 edits, 6,468 landed, 1,949 clashed and the rule refused 318. None left a junction torn, a road loose or doubled, or a fix halved. Without the rule, 13 junctions were torn within 40 seconds.
Before that, 1,005 such edits that raced nobody all landed first time.

`scripts/bench/road_race.py` adds imports, reverts, signs and the answer `"mine"` to moves, and audits every commit in the feed. Alone, 520 edits all landed first time. In ten minutes through 91 faults, 6,721 of 7,861 landed, 875 clashed, 221 were refused and 44 went unanswered.
No junction was torn, road doubled or sign orphaned, but one fix missed one stretch of 29 m. The audit did not yet print a stretch's commits, so which of two causes it had is not known.

- **A moved stretch**, which was a loss. [pieces.md](pieces.md#a-stretch-that-changes-hands-and-moves) has it.
- **An answer that the audit did not know of.** One merge lays a fix over two pieces, a colleague then fixes one of them, and the editor answers `"theirs"`. The other piece keeps the fix, as it should.
  The one further miss in five races, three of them with twelve clients in one street, has a history that fits this. The audit now excuses just the stretches on which the fix's own editor gave it up, and counts those fixes.

The audit also took a road that ends on another's inner vertex for a junction. The sheet has such places, and the rule does not cover them. And it misread two reverts that shared a timestamp.

With the moved stretch mended, two more races of ten minutes had 5,916 and 5,389 edits through 90 and 91 faults. The audit found nothing, and excused no fix.
Three with twelve clients in one street had 20,058 edits. They had no miss either, and two fixes that their editors had given up on a piece.

## Costs

[The guide](../docs/guides/joints.md#costs) has the figures. A fix that changes no end reads nothing. In the first run, fixes of the same roads waited up to 3.4 s for a landing of 100,000.
Each attempt gave its merged features to the check again, which took them for new and read everything again while the landing held those fixes back. Now an attempt judges only the junctions that have changed, and stages each note once. The landing went from 9-11 s to 6.1-6.5 s, and the slowest fix to 0.36-0.71 s.
