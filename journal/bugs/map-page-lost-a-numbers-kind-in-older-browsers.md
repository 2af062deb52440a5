# An older browser sent `1.0` in an edited list as `1`

- **Found by** a developer, who listed it as a limit.
- **It showed** in a browser without `JSON.rawJSON`, with "Saved". An integer beyond 2^53 was refused there.
- **Cause.** Such a browser gives a script neither a number's source nor a way to write one.
- **Fix.** `web/raw-json.js` supplies both where they are missing. Numbers pass through the browser's JSON as strings behind a random mark. The refusal is gone, and other browsers run none of it.
- **Test.** `test_numbers_keep_their_kind`, also with those functions deleted from Chromium. No real older browser was tried. It replaces `test_a_browser_that_would_round_a_number_refuses_to_send_it`.
- **Cost.** In such a browser, a reply that may hold such a number is parsed three times.
- **Rejected.** To refuse `1.0` too, the page would have needed the same reading of the source.
