#include "catalog/catalog.h"

#include "catalog/cache/view.h"

namespace varde {

Format Catalog::format() const { return std::min(view().format, release().format); }

}  // namespace varde
