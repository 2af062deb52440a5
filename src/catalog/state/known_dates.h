#pragma once

#include "catalog/state/long_history.h"

namespace varde {

// Nothing if the commit came from a span in which clocks went astray where the catalogue could not see it.
std::optional<Timestamp> known_date_of(const LongHistory& history, Timestamp at);

}  // namespace varde
