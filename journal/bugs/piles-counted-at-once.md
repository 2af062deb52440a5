# A count of very many features at one place got 503

- **Found by** independent testers (models): with a costly filter, and in a workspace with none.
- **It showed** as 503 after 8 s, for 9,000 points under 15,000 terms, and for a plain count of 55,000 in a workspace that had edited most of them.
- **Cause.** A count earns time with each reply, and a reply could end only between keys. Under an overlay a walk dropped its batch after each slice, and looking for the
  hidden rows of a pile took the whole slice. So it passed over the pile once for each row.
- **Fix.** After a second a leader ends its reply at a position within the key, from format 5. It does not sweep, which cannot end early, if the tests would take longer than that.
  A walk keeps its batch under overlays too, and asks for each row which version shows. Searches and tiles share that walk.
- **Tests.** `tests/api/test_piles.py`.
- **Cost.** Each further reply passes over the pile again.
