// A workspace's edit of one feature, laid over a newer version of it.
#pragma once

#include "coordinator/search/reader.h"
#include "map/rules/filler.h"

namespace varde {

Error listing_too_old();
std::optional<Bytes> bytes_of(const std::optional<Row>& row);

Merged merge_of(const rules::Filler& filler, const Lookup& mine, const Lookup& theirs);
Status check_merged_size(const std::optional<Bytes>& image);
// Nothing if the result is a deletion. Errc::too_large if it could not be stored.
Result<std::optional<Bytes>> merged_image(const rules::Filler& filler, const Lookup& mine,
                                          const Lookup& theirs);

}  // namespace varde
