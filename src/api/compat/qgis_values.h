// QGIS keeps only numbers and text as they are. It makes a missing truth value false, loses lists, rounds
// what is inside objects, and respells whatever looks like a date. So it is shown every other value as JSON
// text, and what it saves is read back.
#pragma once

#include "api/http/call.h"

namespace varde::api {

// Whether this is the request by which QGIS finds a layer's fields. It never shows those features.
bool is_sample_for_qgis(const Call& call);

// Spells a page's values so that they reach a layer's fields unchanged.
Task<> spell_for_qgis(const Call& call, Page& page);

// For the read that follows an insert. QGIS takes what that has without regard to the layer's types, and
// keeps its own value of what is left out.
Bytes without_properties(Feature feature);

// Whether QGIS would send `sent` for a stored value that its user has left alone. That may be empty.
bool stands_for(BytesView sent, BytesView stored);

// The value that a string spells, if that is JSON and is no string or null.
std::optional<Bytes> value_spelt_by(BytesView string);

}  // namespace varde::api
