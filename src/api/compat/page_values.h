// Respelling the values on a page, for clients that type each page's fields by what it holds.
#pragma once

#include "api/http/call.h"
#include "map/feature/json.h"

namespace varde::api {

using FieldMarks = std::map<Bytes, uint32_t, std::less<>>;  // By key, with its quotes.

// These take a page of plain rows. For each field, the bits that any of its values gives.
Task<FieldMarks> marks_on(Env& env, const Page& page, FunctionRef<uint32_t(BytesView)> marks_of);
Task<> rewrite_rows(Env& env, Page& page, FunctionRef<Bytes(Feature)> rewrite);

bool looks_like_a_date(BytesView value);  // Whether it is text that GDAL may take for a date or a time.

// With each value as `spell` gives it, and with `added` if that has a key which the feature lacks.
Bytes respelt(Feature feature, FunctionRef<Bytes(const json::Member&)> spell, const json::Member& added = {});

}  // namespace varde::api
