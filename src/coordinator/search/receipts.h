#pragma once

#include "coordinator/search/reader.h"
#include "coordinator/tokens.h"

namespace varde {

// Nothing if the answer is too large for a receipt to list.
std::optional<std::vector<Seen>> take_roster(const Predicate& read, Answer& answer);

// Repeats the receipts' searches in `now`. A receipt whose answer still stands is renewed to that time.
// If any does not stand, returns the features by which the answers differ.
Task<Result<std::optional<Conflicts>>> renew(Reader& reader, std::span<Receipt> receipts, View now);

Conflict::Change change_between(const Lookup& before, const Lookup& after);

}  // namespace varde
