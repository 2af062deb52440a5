# A restore to a moment between two definitions lost rules or history

An archive has the catalogue once for each link, so a moment inside a link may have had either definition.

- `restore --collection` dropped the proposal that stands for rules which may just have ended. Found by an independent tester (a model). It now keeps a pending one, under a new id.
- What the later definition added was left out: history, approval, rules and unique keys. Simulator seed 955 found the history. A restore now takes the longer history, approval if either had it, and proposes the later rules.

Links of format 5 [date each change](restore-inside-a-link-guessed-the-catalogue.md), and are exact. Those of 0.4.0 never recorded the moment, so this is the best that they allow. Tests: the two with `just_before` and `just_after` in `tests/backup/test_archive.py`.
