#pragma once

#include "coordinator/search/reader.h"

namespace varde {

// Calls take(place, row) for each that exists. The layer's collection is ignored.
Task<Status> fetch_each(Reader& reader, std::span<const FeatureKey> features, Layer layer, ReadTime time,
                        FunctionRef<void(size_t, Row)> take);

}  // namespace varde
