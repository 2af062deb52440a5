# The map page said "Saved." of what it had dropped

Found by an independent tester (a model), on the map page.

| It showed as | Cause | Fix |
| --- | --- | --- |
| A field typed above its namesake was dropped, and `1e999` removed its field | `JSON.parse` keeps the last key, and Infinity is written as `null` | `web/json.js` refuses both |
| Editing one element of a list turned `1.0` into `1`, and `1e20` made it unsavable | JavaScript has one kind of number | Such numbers stay as their text in properties and ids |
| A save that sent nothing said "Saved." | The message did not depend on a write | It says that there was nothing to save |
| A drawing made while a workspace was opening went to the live map | The page was still there, and did not show that it waited | It shows that, and opens no feature meanwhile |
| A stale save said "write 0: the feature has changed since that ETag was given" | The server's words were passed on | The page reads the feature, and says whether it was changed or deleted, and what to do |

Tests: `tests/map_page/test_map_saves.py`.
Cost: a reply that may hold such a number is parsed twice. Browsers without `JSON.rawJSON` were [mended later](map-page-lost-a-numbers-kind-in-older-browsers.md).
