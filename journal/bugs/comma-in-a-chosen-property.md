# `properties=` could not name a property with a comma

- **Found by:** an earlier tester (a model).
- **How it showed:** The property was missing from the answer, and the receipt did not depend on it.
- **Cause:** The list is split at commas after decoding, since clients escape the separators too.
- **Fix:** The parameter may be a JSON list, which the Python client sends where it must.
- **Test:** `test_a_property_with_a_comma_in_its_name_can_be_chosen`, `test_a_name_with_a_comma_is_one_property`.
- **Cost:** A plain list cannot begin with `["`.
