# A rescue replayed half of a split

- **Found by** an independent tester (a model).
- **It showed** as a sign that was never lost being deleted by the manual's steps, all of which succeeded. The pieces of its road got new UUIDs, and the road's deletion then cascaded.
- **Cause.** `rescue` parted one commit into files of additions, changes and deletions, which were loaded in separate requests. By reading, that had four more effects:
  new features got new ids, so references to them broke; a piece was loaded although its shortened road was doubtful; once the history was gone, a road was shortened although its piece was doubtful;
  and a lost deletion cascaded to what had since come to refer to the feature.
- **Fix.** The lost changes of all collections are the edits of one sync (`tools/cli/lost_changes.cc`). A sync keeps ids, checks versions, and lands whole. The copies' pedigrees say which features a split or a join ties,
  so these have one fate, and sure ties are stated. A deletion has `seen`, so a later referrer is a clash.
- **Why not a transaction.** Its JSON cannot give a new feature its old id where the server makes ids.
- **Tests.** `tests/failures/test_rescue_of_pieces.py`.
- **Cost.** The files and steps have changed, and one bad edit refuses its whole file. `rescue` also holds the map's version of each feature that differs.
- **Left.** A rescued new feature gets the defaults that it lacks, and a new time and author.
