# The limit on patterns blocked every update of a long text that 0.4.0 had taken

- **Found by** an independent tester (a model), who read the fixes. No release has it.
- **It showed** as 422 for a change to another field, after an upgrade, of a feature with 1.8 MB under `^[\p{L}\s]*$`. That pattern's limit is 417 KB.
- **Cause.** A write checks the whole feature, and [the limit](patterns-over-huge-texts.md) did not ask whether the text was new.
- **Fix.** A text that the feature has in the same place is matched whatever its length. A copy in another field is new, or any editor could bring a huge text under a pattern.
- **Test.** `test_such_a_text_blocks_no_other_change_to_its_feature`, which starts on 0.4.0.
- **Cost.** A check copies the former properties, if they take over 25 KB.
- **Left.** Editing such a text, or checking a new schema against it, still meets the limit. RE2 cannot be interrupted, and does not tell beforehand whether its fast engine will do.
