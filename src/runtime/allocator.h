// Memory that is free, but that the allocator keeps for reuse. No budget counts it. Without jemalloc, nothing
// here changes anything. See journal/freed-memory.md.
#pragma once

#include <cstdint>
#include <thread>

namespace varde {

// This thread keeps no stock of free blocks from now on.
void give_up_thread_cache();

struct ResidentBytes {
  uint64_t all, of_files;
};
ResidentBytes resident_bytes();

// Freed pages usually stay for two seconds, in which a node that reads the disk frees hundreds of megabytes.
// While the process has more than `most_bytes` of its own, this thread gives them back at once.
[[nodiscard]] std::jthread give_back_freed_memory_above(uint64_t most_bytes);

}  // namespace varde
