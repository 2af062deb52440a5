#pragma once

#include "catalog/state/long_history.h"

namespace varde {

// Nothing if the commit came from a span in which clocks went astray where the catalogue could not see it.
std::optional<Timestamp> known_date_of(const LongHistory& history, Timestamp at);

// The time after which `ours` may give false dates to commits of `theirs` up to `until`, if there is one.
std::optional<Timestamp> dates_part_after(const LongHistory& ours, const LongHistory& theirs,
                                          Timestamp until);

}  // namespace varde
