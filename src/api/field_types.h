// The JSON Schema of one field, from the kinds of its values (see feature/traits.h) and from its declared
// definition, which may be empty. The type is one into which a GIS client reads every value without loss.
#pragma once

#include "feature/traits.h"

namespace varde::api {

Bytes field_definition(uint32_t kinds, BytesView declared, size_t place);

// GDAL maps every listed integer to 32 bits, and knows only lists of those and of strings. It types a field
// that is not listed by the first page, so this gives nothing where `first`, the first feature's value, is
// sure to lead it to a better type.
std::optional<Bytes> definition_for_gdal(uint32_t kinds, BytesView declared, size_t place, BytesView first);

uint32_t declared_kinds(BytesView declared);  // One kind for each type that it names.

// See qgis_values.h.
Bytes definition_for_qgis(uint32_t kinds, BytesView declared, size_t place);
// These two take the declared kinds among `kinds`.
BytesView example_for_qgis(uint32_t kinds);  // A value that leads it to the same type.
// Whether a text from QGIS that spells a value of this kind stands for that value, in a field of those kinds.
bool is_meant_as_json(ValueKind spelt, uint32_t kinds);

std::string geometry_format(uint32_t kinds, BytesView declared);

}  // namespace varde::api
