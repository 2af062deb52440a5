# Enforced schemas let in what they should not

**Found by** an independent tester (a model), in edits; the first half was a known issue.

**Showed as** `required` being ignored when a schema from 0.1.0 was enforced, and `date-time` taking `+99:99` and `12:00:00.Z` while it refused a leap second.

**Cause.** 0.1.0 kept only a schema's `properties`, and nothing told such a schema from one without other keywords. `date-time` used the function that guesses a field's type.

**Fix.** A schema is now stored with `{}` if it has no other keywords. Enforcing one without that mark gets 422, which asks for the schema again.
`date-time` has RFC 3339's own grammar, with the zone optional as before.

**Tests.** `test_times_are_those_of_rfc_3339` in `tests/api/test_rules_in_waiting.py`; `tests/upgrade/test_old_schemas.py`.

**Cost.** A schema that 0.2.0 stored with nothing but `properties` looks the same, and must be sent again too. Rules that already stand are left as they are.
