// Searches and commits wait mostly for memory, and less so when it lies in huge pages. Asking the allocator
// for those would have event loops wait while the kernel finds and clears them, and would make the node hold
// memory that it does not use. So a thread of its own joins the pages of stretches that are full already.
// journal/hot-path.md has the figures.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace varde {

inline constexpr size_t kHugePageBytes = 2 << 20;

// The addresses of the aligned stretches of kHugePageBytes in `memory` that are nearly all resident.
std::vector<uintptr_t> full_stretches(std::span<const char> memory);

// Starts the thread, unless the system has huge pages switched off or gives them to everyone by itself.
void gather_huge_pages();

}  // namespace varde
