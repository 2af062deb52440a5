// What QGIS is told of the fields of the collection that the path names. See also qgis_values.h.
#pragma once

#include "api/http/call.h"
#include "map/feature/traits.h"

namespace varde::api {

// These take the place of the plain routes.
Reply get_collection_for_qgis(Call& call);
Reply get_conformance_for_qgis(Call& call);
Reply get_schema_for_qgis(Call& call);
Reply get_queryables_for_qgis(Call& call);

// By key: the kinds of value that a field has, or is declared to have.
using FieldKinds = std::map<Bytes, uint32_t>;
Task<Result<FieldKinds>> kinds_of_fields(Call& call);
// Whether a text from QGIS that spells a value of this kind stands for that value, in a field of those kinds.
bool is_meant_as_json(ValueKind spelt, uint32_t kinds);
bool may_be_number_or_text(ValueKind spelt, uint32_t kinds);  // See qgis_digits.h.

// A feature with every field, for QGIS's sample. If QGIS then fails to get the schema, it goes on with the
// sample's fields. It never shows the sample's features.
Task<Result<Bytes>> exemplar_for_qgis(Call& call);

}  // namespace varde::api
