# The Python client sent its token over plain HTTP

- **Found by:** a reading of the code.
- **How it showed:** With `VARDE_TOKEN` set, a request to an `http://` address carried it, for anyone on the way to read.
- **Cause:** The header was added to every request.
- **Fix:** It is sent only over TLS, as the commands do. A node without TLS checks no accounts.
- **Tests:** `test_no_token_is_sent_without_tls` in `tests/python_client/test_python_client_doubts.py`.
- **Cost:** A plain-HTTP proxy in front of a cluster with accounts no longer works with it.
