// QGIS sends only a part of some filters, and never tests the rest. journal/qgis-filters.md has the reasons
// for what is done about that.
#pragma once

#include "api/http/call.h"

namespace varde::api {

// Makes the query's filter what QGIS meant, or refuses it.
Status mend_filter_from_qgis(const Call& call, Query& query);

// Which of a collection's properties QGIS may name in the filters that it sends, and in what spelling. It
// tests any other filter itself.
std::map<std::string, std::string> queryables_for_qgis(std::span<const std::string> properties);

}  // namespace varde::api
