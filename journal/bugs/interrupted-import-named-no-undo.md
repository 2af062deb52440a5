# An interrupted import named no undo

- **Found by:** an independent tester (a model) of the operator's tools.
- **How it showed:** After Ctrl-C it printed only how to resume.
- **Cause:** The signal's message lacked the line.
- **Fix:** It has it.
- **Test:** `test_an_interrupted_import_names_its_undo`.
- **Cost:** None.
