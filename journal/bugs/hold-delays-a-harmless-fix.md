# A hold delayed a harmless fix to a large feature

- **Found by:** an independent tester (a model), in the part edits.
- **How it showed:** Renaming a river waited five seconds for a workspace that tracked only shapes.
- **Cause:** The shard had only a stub, whose hash covers every field.
- **Fix:** From format 3, a part names the fields that it changes of each stub. An editor's hold lets it pass if no read there has one of them. A commit's own brief hold still
  stops it, since the vote's review has only the stubs.
- **Test:** `test_a_hold_delays_only_the_fixes_to_a_large_feature_that_clash`.
- **Cost:** The coordinator compares the two versions of a large feature that has copies.
- **From a workspace** the change waited too. Its part names no rows, but the edit's note lies beside the stub and names the fields, so the shard now reads that:
  `test_a_hold_delays_only_the_workspaces_whose_change_to_a_large_feature_clashes`.
- **Left:** A fix to over 16 fields of such a feature, or a change that lands with staged rows, still waits.
