# A selection in a filtered QGIS layer missed features, or crashed QGIS

**Found** by an independent tester (a model), in the part GIS clients.

**Seen.** With the layer's filter on one indexed field and a selection by another, QGIS selected only what it had fetched. With two fields in the selection it crashed.

**Cause.** Indexed fields were offered as parameters. QGIS joins a layer's and a request's as if both began with `filter=`, so `municipality=301` arrives as `(ality=301)`. It also reads past the end of a list there.

**Fix.** No field is offered. The parameters are still understood, for layers that a node of 0.4.0 has opened.

**Test.** `test_indexes_do_not_change_a_selection_in_a_filtered_layer`, with the real QGIS.

**Cost.** QGIS uses no index: a filtered layer fetches all that is in view, as in 0.3.0.

**Tried.** On paper only. Mending the request cannot work, since `n=3` leaves nothing. Offering one field still garbles two tests of it. Refusing leaves the selection short, and the crash comes before any request.
