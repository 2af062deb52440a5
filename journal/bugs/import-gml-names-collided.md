# A GML field got the value of another element or attribute

- **Found by** an independent tester (a model) of imports.
- **It showed** with status 0. `<width uom="m">` beside `<width_uom>` gave one list of both, and so did `xlink:href`. A name that was nested in an earlier feature took the field `name`, and a feature's own went to `name_`.
- **Cause.** GDAL gives a unit or a link the very path of such an element. And it names fields in the order in which it meets them.
- **Fix.** The survey notices the first. GDAL cannot be told to skip a unit or one link, so that layer is refused with both names.
- **Tests.** `test_a_unit_is_never_listed_with_an_element_of_its_name` and `test_a_link_is_never_listed_with_an_element_of_its_name`.
- **Cost.** One of the two elements must be renamed.
- **Tried and undone.** An independent tester (a model) found a regression in each of these.
  - Leaving attributes out for a colliding link also dropped the file's other links.
  - Giving the feature's own element the bare name left the nested one's `height_uom` or `kind_href` beside it. Attributes cannot simply move along, since GDAL's description gives a unit the same path as an element. The names are those of 0.4.0 again (`test_namesakes_keep_their_own_attributes`).
- **Beside it.** With such twins and two geometries, attributes such as `n_lang` were lost without a note. The check for taken names had switched them off in GDAL, and the file was then opened once more. The same test covers it.
- **Left.** The first element gets the bare name, and so does the first unit, even if they do not belong together (`test_a_nested_element_leaves_the_names_of_a_features_own_alone`).
