// Some habits of QGIS would give its user something else than was asked, and none shows in the request. It
// puts a feature's id into a URL unescaped, so that it would delete B in place of B#1. It sends an
// attribute's whole new value as a merge patch, which would leave the keys that were removed from an object.
// And it sends only a part of some filters, and never tests the rest.
#pragma once

#include "api/dataset.h"

namespace varde::api {

bool is_from_qgis(const Call& call);
// A layer of the `ogr` provider, whose requests go through QGIS's network code. It is not is_from_qgis().
bool is_from_gdal_in_qgis(const Call& call);
uint32_t release_of_qgis(const Call& call);  // As 34407 for 3.44.7.
// As opposed to a plugin that makes its own URLs.
inline bool is_from_qgis_layer(const Call& call) {
  return call.opening && !call.opening->is_of_gdal() && is_from_qgis(call);
}
bool leaves_ids_unescaped(const Call& call);  // OWSLib does too.

// QGIS takes the quote out of \" and misreads \\ before a quote, so this gives it both as \u escapes.
HttpResponse with_escapes_for_qgis(HttpResponse response);

// As Dataset::crs(), with the axes in the order that the client has them in.
Result<Crs> crs_for(const Call& call, const Dataset& dataset, std::optional<std::string_view> named,
                    bool binary);

// The id under which a collection is listed. QGIS garbles what is not ASCII when it makes URLs.
std::string listed_id(const Call& call, const std::string& collection);

// For a collection with client-chosen ids, since QGIS sends none. It is an integer that JavaScript reads
// exactly, above any that a file is likely to have.
Bytes made_up_client_id(uint64_t seed);

// The feature under an id that names it when it is appended to a URL. Nothing if its own id does.
std::optional<Bytes> with_id_for_qgis(Feature feature);

// Which of a collection's properties QGIS may name in the filters that it sends, and in what spelling. It
// tests any other filter itself. journal/qgis-filters.md has the reasons.
std::map<std::string, std::string> queryables_for_qgis(std::span<const std::string> properties);

}  // namespace varde::api
