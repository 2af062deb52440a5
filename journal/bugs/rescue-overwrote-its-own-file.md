# `varde admin rescue` overwrote one of its own files

**Found by** an independent tester (a model), on the command before its release.

**Showed as** the lost inserts of `roads` being in no file, if a collection `roads.new` had lost features too.

**Cause.** A dot joins a collection's name and a file's kind, and names may have dots.

**Fix.** In a file's name, a `+` stands for each dot of the collection's. No collection's name has a `+`.

**Test.** `tests/failures/test_rescue.py`.

**Cost.** None. `%2E` was not chosen, since it could make a name too long for a file.
