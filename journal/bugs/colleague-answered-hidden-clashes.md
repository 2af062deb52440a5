# A colleague answered clashes that they could not see

Found by an independent tester (a model), where grants meet shared workspaces. Clashes in hidden collections were left out only as the reply was written, so `others` still answered them, and one side's edit was lost unseen.
An editor of an area could likewise give up a colleague's edit outside it, or drop hidden dependencies. A listing's cursor, and two refusals over a deletion, told a hidden feature's place or a hidden name.

A rebase now needs the right to each edit that it answers for, and the right to read each clash. Tests: the last four in `tests/access/test_hidden.py`.
