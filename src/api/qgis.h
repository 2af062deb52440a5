// Some habits of QGIS would give its user something else than was asked, and none shows in the request. It
// puts a feature's id into a URL unescaped, so that it would delete B in place of B#1. It sends an
// attribute's whole new value as a merge patch, which would leave the keys that were removed from an object.
// And it sends only a part of some filters, and never tests the rest.
#pragma once

#include "api/call.h"

namespace varde::api {

bool is_from_qgis(const Call& call);

// QGIS takes the quote out of \" and misreads \\ before a quote, so this gives it both as \u escapes.
HttpResponse with_escapes_for_qgis(HttpResponse response);

// The feature under an id that names it when it is appended to a URL. Nothing if its own id does.
std::optional<Bytes> with_id_for_qgis(Feature feature);

// Which of a collection's properties QGIS may name in the filters that it sends, and in what spelling. It
// tests any other filter itself. journal/qgis-filters.md has the reasons.
std::map<std::string, std::string> queryables_for_qgis(std::span<const std::string> properties);

}  // namespace varde::api
