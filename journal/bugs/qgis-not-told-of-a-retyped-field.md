# QGIS showed a colleague's fraction as NULL, without a word

**Found** by an independent tester (a model), in the part GIS clients.

**Seen.** See [the first fix](open-layer-misreads-later-types.md), and [why it was undone](qgis-saved-a-part-after-a-fraction.md).

**Cause.** A layer's types are fixed, and a refused page costs QGIS all later ones.

**Fix.** In part. Every page is served, but from the one with such a value on, the cursor has a mark. The last page then links to a 409, whose reason QGIS shows.

**Test.** `test_an_open_layer_shows_a_colleagues_value_or_says_why_not` with the real QGIS, and `test_qgis_gets_every_feature_and_then_hears_of_a_value_that_it_cannot_hold`.

**Cost.** A small commit for each opened layer, and a read for each page with newer rows. If that read fails, the page goes unchecked.

**Tried.** The value is still NULL, also in "Save as" (`test_an_open_layer_shows_a_colleagues_fraction_or_nothing`). Leaving the feature out would be a wrong answer too.
