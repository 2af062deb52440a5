# Import lost which of a GML feature's repeated groups a value belonged to, and most attributes

- **Found by:** an independent tester (a model), in the part on import's formats.
- **How it showed:** Two names, of which one had a language, were stored alike whichever had it. `codeSpace` was stored only if the file had a link somewhere.
- **Cause:** GDAL makes a list of each leaf and skips absent ones. Its option for attributes was set only for links.
- **Fix:** Where repeated elements differ in their parts, `gml_groups.py` adds a property that has them whole. The flat lists stay, so programs that read them go on working. Attributes are always read, from the reading as text if there is a schema. Those that GDAL cannot give are named in a note.
- **Test:** `test_repeated_groups_that_differ_in_their_parts_are_stored_whole` and the two tests of attributes, in `tests/bulk/test_bulk_gml.py`.
- **Cost:** One more pass over a file with repeated elements. Features get more properties than before.
- **Regressions:** A second tester (a model) found two.
  - GDAL calls an attribute `ELEMENT_ATTRIBUTE`, so `<owner id="o1">` took the name of the file's own field `owner_id`, which moved to `owner_id_`. Where that would happen, the file is now read without attributes, and a note says so (`test_an_attribute_does_not_take_the_name_of_a_field`). Such a file loses all its attributes, links too.
  - A file with uneven groups was refused if its type of feature was also a member of another feature, since those were counted. Now the outermost count (`test_a_feature_inside_another_takes_no_ones_repeated_groups`).
