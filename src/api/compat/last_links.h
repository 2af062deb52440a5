// A page that cannot be refused can still lead to a refusal: its `next` link gets a cursor that says why.
#pragma once

#include "api/http/call.h"

namespace varde::api {

// GDAL follows no link of a page that it takes for its sample.
void refuse_after_sample(Page& sample);
Status check_follows_no_sample(const Call& call);

// For a page with a value that its layer cannot hold. QGIS takes the pages before a refusal for the whole
// layer, so this one comes after the last.
// It follows no link of an empty page, so that is refused itself.
Status refuse_after_last_page(Page& page);
bool ends_in_a_refusal(const Call& call);  // Whether that was done for an earlier page.

// Gives QGIS's refusal once it is due, and otherwise the search with its plain cursor.
Result<Search> follow_last_links(Search search);

}  // namespace varde::api
