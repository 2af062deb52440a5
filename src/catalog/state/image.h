// The whole catalogue as bytes. Its descriptions may take 256 MiB, so a large one is stored and sent in
// pieces, which share the descriptions' memory with the state.
#pragma once

#include "catalog/state/state.h"

namespace varde::catalog {

// In one piece. Starts with a format version.
Bytes image_of(const CatalogState& state);
// Whether that would be too much for one message or log record. It encodes nothing.
bool is_large(const CatalogState& state);

// An image without the collections' own descriptions, and then those: by name, and the shelved ones by id.
using Pieces = std::vector<SharedBytes>;
Pieces pieces_of(const CatalogState& state);

// Errc::invalid if it is malformed or of an unknown format. Any thread may call these.
Result<uint64_t> edition_of(BytesView image);
Result<CatalogState> state_of(BytesView image);
Result<CatalogState> state_of(const Pieces& pieces);

}  // namespace varde::catalog
