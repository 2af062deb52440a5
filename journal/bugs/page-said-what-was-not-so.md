# The map page said what was no longer so, or never had been

- **Found by** an independent tester (a model), who used the map page in Chromium.
- **Test.** `tests/map_page/test_map_truth.py`, and `test_the_panel_says_what_became_of_its_feature`.
- **Cost.** A visible page lists the collections every five seconds, reads its open feature every two, and searches the view again whenever a tile changes.

| It showed as | Cause | Fix |
| --- | --- | --- |
| Cards whose sides looked equal | Shapes were told apart by their number of vertices, and only some invisible characters had codes | Heights, direction, parts and the order of fields are spelt out |
| 3 of 16 names, in a list that looked whole | A hit in an index ends the search | The list says so |
| 20 of 23 parts of a street, and "type more" | Exact matches shared the limit of similar ones | They have their own, of 500 |
| "Nothing is called that", in an outage | No layers were taken for empty layers | The search lists them first |
| New collections and indexes unused, and a deleted one still drawn | They were listed once | They are polled |
| An overview that stayed "10 s old" | The age was written only when a tile came | It is written each second |
| "0 features" on a full shard | A new leader of the catalogue gives zeros until the shard reports | A report of only zeros is "count unknown", also for a new, empty shard. `GET /cluster` still gives the zeros |
| A panel with a feature that was gone | It was read once | It is polled, and the panel says what became of it. It is not replaced, since the user may be about to type |
| No orange dots in a crowded layer | Layers of tiles were not followed | In a workspace they are |
| "Over 4,000 features" of 10 | A crowded view was never searched again | It is, when its tiles change |
| A red alarm, and a partial list that looked whole, with rights to named collections | The page knew only roles | The cluster's panel is left out, and the list has a note |
