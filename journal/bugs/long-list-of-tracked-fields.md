# A long `track.fields` froze every node that searched in the workspace

- **Found by:** an independent tester (a model), in the part stress.
- **How it showed:** With 100,000 names, one search kept a node silent for over 22 s.
- **Cause:** Each name was looked for in the whole list, on the event loop, and the list had no limit.
- **Fix:** Opening refuses over 4,096 names or 128 KB, and names are looked up in a set. A longer list from an earlier release is dropped when the
  record is read, so that workspace tracks every field.
- **Test:** `test_a_list_of_fields_has_a_limit`.
- **Cost:** Such an older workspace may list more clashes.
