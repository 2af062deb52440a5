// What other routes need of the schema of the collection that the path names.
#pragma once

#include "api/call.h"

namespace varde::api {

// By key: the kinds of value that a field has, or is declared to have.
using FieldKinds = std::map<Bytes, uint32_t>;
Task<Result<FieldKinds>> kinds_of_fields(Call& call);

// A feature with every field, for QGIS's sample. If QGIS then fails to get the schema, it goes on with the
// sample's fields. It never shows the sample's features.
Task<Result<Bytes>> exemplar_for_qgis(Call& call);

// Refuses a collection that QGIS would open and show as empty, and settles what may_offer_cql() says.
Task<Status> prepare_layer_for_qgis(Call& call);
// With CQL2, QGIS sends only TRUE of a filter `a AND TRUE`, and never tests the rest.
Task<bool> may_offer_cql(Call& call);

}  // namespace varde::api
