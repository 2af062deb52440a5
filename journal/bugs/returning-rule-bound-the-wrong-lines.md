# A rule `notCrossedBy` came back with the wrong lines, or none

**Found by** independent testers (models) of the fixes to undeleting.

**How it showed.** Undeleted polygons bound an old copy of the lines under another name, and not the lines in use. Beside restored lines, or before their lines, they silently came without the rule.
Restored to a moment at which another rule was being checked, they lost it together with that one.

**Cause.** An undeletion followed the numbers of heirs and a restore followed names. Both left out what they did not find, and both let any proposal stand in for the rule.

**Fix.** One function binds both: **the rule binds the collections that now have the names of its lines.** One that is missing or has another CRS refuses the try, and its deletion meanwhile ends it.
A deleted collection keeps the names of lines that are purged before it. A proposal is dropped if the rule stood.

**Considered.** A rule that waits for its lines needs a third state, and would make the creation of a collection bind writers. A note alone would leave the polygons unprotected.

**Test.** `tests/backup/test_returning_rules.py`.

**Cost.** The lines must be brought back or created first. It also [refused some collections for good](rule-kept-a-collection-from-returning.md).
