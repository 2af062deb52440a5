# A stalled try gets an id that no feature has (open)

- **Found by** an independent tester (a model), in the part core. It is a rest of [keys-beside-a-new-collection.md](keys-beside-a-new-collection.md).
- **It shows** when a keyed transaction has a converted geometry, and names a deleted collection that had client ids. Its first try stalls, the collection is made
  with server ids, and a second try commits. Both get 200 and the same commit, but the first names the client's id. The write applies once.
- **Cause,** by reading. `find_earlier_try` finds the commit by the record of the request as it was sent, and `Edit::commit` asks the catalogue again only after a refusal.
- **Fix.** None was tried. A commit that is found only by that record should refresh the catalogue, and be read again if the name is taken.
- **Test.** `OpenKeyRace.ATryThatFoundTheNameFreeGivesTheIdsOfTheCommit`, an expected failure.
