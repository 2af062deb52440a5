# A unique key that was only proposed was taken to stand

**Found by** an independent tester (a model), in the part searches.

**How it showed.** A unique index that was dropped and added again was accepted over duplicates. The other way round, after a first unique index every fix searched the whole map.

**Cause.** A host kept its compiled rules while the list of binding rules was the same. That list did not say whether they stood, but the compiler read that from the catalogue.

**Fix.** The list says so, and rules are compiled from the list alone. It costs nothing.

**Test.** `RuleBook.TellsAProposedKeyFromOneThatStands`.

The caches of callers, sign-on tokens, approvals, wanted indexes, whole features and pages of listings were read for the same mistake, and none was found.
