// What an import finds out about its file before it reads that in earnest.
#pragma once

#include <cstdio>
#include <vector>

#include "base/result.h"
#include "map/geo/grid.h"

namespace varde {

inline constexpr size_t kChunkBytes = 16 << 20;

uint64_t size_of(std::FILE* file);  // Zero unless it is a regular file.
// Glances at evenly spaced places in the file. A wrong guess costs only speed.
std::vector<Key> sample_keys(std::FILE* file);
Result<std::string> crs_named_in(std::FILE* file);  // Reads it to its end.
// A `crs` member may follow the features. A file whose end may hold one is read through once, so that
// nothing is stored before the CRS is known.
Result<std::string> crs_named_at_end(std::FILE* file, const std::string& path);

}  // namespace varde
