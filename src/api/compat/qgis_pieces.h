// QGIS saves a split as a change that shortens the feature, and later an insert of each piece. An editor with
// an area may have the right to the first and not to the second, which would lose the piece.
#pragma once

#include "api/collection/dataset.h"

namespace varde::api {

// Errc::forbidden if the change only cuts something off, which its author could not add as a feature. Both
// are in stored coordinates.
Task<Status> check_pieces_can_be_added(Call& call, const Dataset& dataset, Feature old, Feature result);

}  // namespace varde::api
