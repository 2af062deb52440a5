# Checking merges by their ground

## The problem

The checker of splits and joins compared each landing with the edit as it was first drawn. Whatever a rebase or an answer had done in between, it had to work out again, so it held copies of the product's rules,
and gained an excuse whenever it blamed a right result: `colleagues_value`, `keeps_colleagues_value`, `was_left_to_a_colleague`, `was_found_undone`, and the spreading of a reverted fix.
It judged only a first answer, and syncs never answered. Of seven failing seeds, two were its own fault.

## The options

| Option | Result |
| --- | --- |
| Mend the two seeds with further excuses | Not tried. Each excuse so far had hidden a real fault as well |
| Read the map before and after every step, and judge each step alone | Chosen. It takes two more reads for each rebase, and needs no model of answers. The [six invariants](../docs/internals/simulator.md#what-a-merge-must-keep) are all that it knows |

Seed 80200490 blamed a revert that a rebase had found done. Step by step, that rebase leaves nothing to land, which `MergeChecker.ARevertThatARebaseFindsDoneHasNothingLeftToDo` keeps. The seed itself needs the old workload.
Seed 80201892 took a piece that `"mine"` brought back for a new attachment. It passed with the mended check on the old workload.

## What it cannot know

- A workspace that cuts a feature and then replaces one part has made the same change as a split with a fix. So a workspace with several strokes replaces nothing.
- Where an answer has chosen one side's shapes, a field that the clash names as contested is judged only by the listing, and by whether some value of mine survives.
- Once a replacement has been joined with an old feature, or a join of them has only been drawn, the two count as one thing.

## Wrong guesses

- A revert seemed to spread a fix over a later join. The cause was a stretch that had also been moved, and a plain fix did the same.
- A file that has taken an answer is new in that clash's features and old in the rest, so it may cover a spot twice. Only what it has edited can count as its side.
- A revert's base was first taken without each feature that it found put back. For half of a split that leaves a hole, so it now holds only for fields, or for a whole commit.
- Two seeds looked like wrong answers after a stall. A side show had stopped repeating its requests at the first complaint, and took an unknown outcome for a refusal. It now goes on after a mere wait.

## What it found

| Find | Seen in |
| --- | --- |
| A sync's 409 showed the edited feature at one moment and its pieces at a later one. `"mine"` then doubled or lost ground | Two of about 1,000 seeds |
| `"mine"` gave another map in a workspace than in a sync | 8 of 206 seeds under the rules of 0.6.0 |
| A listing promised that a sign would return, and the rebase left it out | One of about 400 seeds |
| A co-editor's `"mine"` put a road back on top of the one that had taken it in | 3 of 201 seeds |
| The first form of doubtful ties tied features whose heights were far apart | 2 of 201 seeds, in the main workload |
