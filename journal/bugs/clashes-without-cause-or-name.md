# Reordered fields clashed, and a clash and a deletion lacked their names

- **Found by:** independent testers (models), in the parts record and edits.
- **How it showed:** A field that was cleared and set back clashed, was listed as a change, and stopped a revert. A revert's clash had an internal id.
  A deletion on a page of its own had no author.
- **Cause:** Versions were compared as bytes, and a restored field goes last. The id was taken after the only image with it had been replaced. A
  deletion's note lies where the version before it was.
- **Fix:** Workspaces and reverts compare field by field (`is_unchanged`). The id is taken first. History looks one version further.
- **Test:** `tests/workspaces/test_workspace_answers.py`.
- **Cost:** One more request for a page of history that ends with a deletion.
- **Receipts** keep their digests, which never expire. Where one differs, the two versions are fetched and compared field by field, which costs a refusal two more look-ups.
  Once the older version is gone, a reordered feature still clashes.
