# Joints took a lost note for no move

- **Found by** two independent testers (models).
- **Effect.** A road landed detached in three ways. It was snapped to a junction whose move a restore had undone. It was snapped to one that had moved just before a backup, by a writer that does not say what it has seen. Or an override had kept a move, and lost its note.
- **Cause.** A place without a note counted as one that no end had left. The hour for blind writers was measured in timestamps, which leap by days in a restore.
- **Fix.** An edit from a lost time, or from before an override was mended, is judged as one from before the rule: by history, and without that each new dead end asks. The catalogue keeps the time of the last mending. The hour is also measured in dates.
- **Tests.** `tests/pieces/test_joints_after_losses.py`.
- **Cost.** True dead ends ask too. Format 7 has one more field in the catalogue's history and in its command.
- **Not used.** Mending the notes: a note has one copy, and the history from which to work it out again may be torn. So a blind writer is still not stopped at a place whose note an override has lost.
