#pragma once

#include "shard/protocol/kept.h"

namespace varde {

// The bytes of the filters and field lists that premises carry.
size_t text_in(std::span<const Premise> premises);
// Premises about everything in the same regions, and so about no less. They have no text.
// Some may be joined, at the earliest of their times.
std::vector<Premise> outlines_of(std::span<const Premise> premises);

}  // namespace varde
