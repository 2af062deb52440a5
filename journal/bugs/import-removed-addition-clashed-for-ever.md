# One removed row made every later round clash

**Found** by an independent tester (a model) of the fixes to files and GIS clients.

**Seen.** After an added row was removed from an export, each further edit of an edited field was refused.

**Cause.** Its absence always counted as a sign of another copy.

**Fix.** It counts only while the map has the feature, and until an import has stored a second edit of some feature.

**Test.** `test_a_removed_addition_causes_one_clash_at_most`.

**Cost.** A read for each absent addition. A real second copy that lacks only such an addition goes unnoticed.
