#include "catalog/state/state.h"

namespace varde {

VARDE_CODEC(, catalog::Command);
VARDE_CODEC(, catalog::CatalogState);

}  // namespace varde
