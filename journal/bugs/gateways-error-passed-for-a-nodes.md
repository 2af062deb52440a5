# A gateway's error passed for a node's

- **Found by** an independent tester (a model), as a lead, and reproduced by a reviewer (a model).
- **It showed** as `Unavailable`, which means that nothing was written, when a gateway answered 503 in JSON for a commit that had landed. Its 403 or 404 for a repeat also ended the doubt about the first try.
  The command lost its doubt after such a 503, and the map page showed a gateway's refusal as the node's.
- **Cause.** The Python client knew a node's refusal by a `code`, the page by a `code` and a `detail`, and the command also by its media type. Gateways send all of these.
- **Fix.** All three go by `Varde-Session`, which 0.3.0 and 0.4.0 send too. A 421 lacks it, and is handled apart. So does the 503 of an empty node that has yet to hear from its cluster, which leaves a change in doubt until another node answers.
- **Tests.** `tests/python_client/test_gateways.py` and `test_a_gateways_error_leaves_a_save_in_doubt`. All fail without the fix.
- **Cost.** Behind a proxy that strips that header, which breaks sessions anyway, refusals count as the proxy's.
