// GDAL trusts the answer to whatever it sends of a filter, and sends several kinds wrongly. In this language,
// and with no queryables, it sends only comparisons of constants, such as 1 = 1, and tests the rest itself.
#pragma once

#include "api/http/call.h"

namespace varde::api {

inline constexpr std::string_view kLanguageForGdal = "json-filter-expr";

Status translate_filter_from_gdal(Call& call);  // Makes the call's parameters CQL2, if they are in that.

}  // namespace varde::api
