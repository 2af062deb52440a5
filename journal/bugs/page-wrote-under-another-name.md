# The map page wrote under another name than it showed

- **Found by** an independent tester (a model), who used the map page in Chromium.
- **It showed** after a sign-in in another tab: a draft was stored as the new user, and the first one's private changes stayed listed.
- **Cause.** Tabs share the browser's credentials, and the page asked for its account once.
- **Fix.** Each request names the page's account in `Varde-Account`, and the server refuses it with another's token. The page then empties itself. Asking before each write was rejected, since the sign-in can change in between.
- **Test.** `test_nothing_is_sent_once_the_browser_is_signed_in_as_another`.
- **Cost.** One header. The unsaved draft goes with the page. A node of an earlier release ignores the header.
