# "merge" deleted the signs of a road that stood

- **Found by** an independent tester (a model).
- **It showed** where signs refer to roads by UUID. A workspace deleted a road. A colleague deleted it too, and drew another that took over its UUID. The clash was uncontested, and after `"merge"` the new road had lost its signs.
- **Cause.** A deletion's effects lapsed only if the feature with that id came back.
- **Fix.** They lapse also if another feature has its key in the new base.
- **Test.** `test_a_cascade_lapses_if_a_colleague_has_given_the_key_to_another_road`.
- **Cost.** One search by key in a listing or a rebase in which such a deletion clashes.
