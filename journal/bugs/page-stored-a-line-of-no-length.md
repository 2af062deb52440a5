# The map page stored a line of no length

- **Found by** an independent tester (a model), who used the map page in Chromium.
- **It showed** when one end snapped to the junction at the other.
- **Cause.** Only a new drawing's clicks were counted.
- **Fix.** A save counts the different places of each line and ring, unless the stored shape was collapsed already.
- **Test.** `test_a_line_of_no_length_is_refused`.
- **Cost.** None.
