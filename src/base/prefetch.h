#pragma once

#include <cstddef>
#include <cstdint>

namespace varde {

// Starts loading memory that will soon be read, so that several cache misses overlap.
inline void prefetch(const void* start, size_t bytes) {
  constexpr size_t kLineBytes = 64;
  const size_t skipped = reinterpret_cast<uintptr_t>(start) % kLineBytes;
  const char* line = static_cast<const char*>(start) - skipped;
  for (size_t offset = 0; offset < skipped + bytes; offset += kLineBytes) __builtin_prefetch(line + offset);
}

}  // namespace varde
