# A GML field got the value of another element or attribute

- **Found by** an independent tester (a model) of imports.
- **It showed** with status 0. `<width uom="m">` beside `<width_uom>` gave one list of both, and so did `xlink:href`. A name that was nested in an earlier feature took the field `name`, and a feature's own went to `name_`.
- **Cause.** GDAL gives a unit or a link the very path of such an element. And it names fields in the order in which it meets them.
- **Fix.** The survey notices the first. GDAL cannot be told to skip a unit, so that file is refused with both names. For a link, attributes are left out with a note, as for other such clashes.
  If any field has a twin with `_`, GDAL's own description tells which element each is, and they get the names that the other order gives: `name` and `addr|A|name`.
- **Tests.** `test_a_unit_is_never_listed_with_an_element_of_its_name`, `test_a_link_is_never_listed_with_an_element_of_its_name` and `test_a_features_own_element_keeps_its_name_beside_a_nested_one`.
- **Cost.** One more pass over a file with such twins, whose two fields are named otherwise than by 0.4.0.
