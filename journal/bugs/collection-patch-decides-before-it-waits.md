# A PATCH of a collection acted on what it had seen before its wait

**Found by** independent testers (models), in edits and clients.

**Showed as** history turned off and approval lifted by a request that only waited for its rules; a rule that vanished with a colleague's refusal; a title
and schema kept from a refused request; and `set_rules()` and `varde collection rules` reporting success for rules that did not stand.

**Cause.** The route sent up to four commands, and swapped in a fresh copy of the collection between them. A second proposal replaced the first.
Clients took the absence of `proposedRules` for success.

**Fix.** Every decision is made on one copy, and one compare-and-set carries them out. What comes with new rules waits in the proposal's `terms`, and later
requests amend those too. Other rules wait for the pending check, and get 503 if it goes on. The catalogue writes a failed check into the records of the
requests that asked for it, and clients learn the verdict by repeating their keyed request. Pinning a `bbox` no longer goes on after a failed refresh.

**Tests.** `tests/api/test_rules_in_waiting.py`.

**Cost.** After a 202, the request's other members take effect with the rules, not at once. Such a mixed request gets 503 during an upgrade from 0.2.0.
