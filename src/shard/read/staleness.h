#pragma once

#include "catalog/cache/view.h"

namespace varde {

// How old an answer may be, for a search that any replica may serve. Its cursor and receipt must still have
// most of the recent window before them.
inline Duration stalest_answer(const CatalogView& view) {
  return std::min<Duration>(200ms, view.settings.recent_window / 6);
}

}  // namespace varde
