#pragma once

#include <filesystem>

#include "base/env/env.h"

namespace varde {

// The folder as a Disk. It is created, durably and for its owner alone, if it is missing.
Result<std::unique_ptr<Disk>> open_disk(const std::filesystem::path& folder);
int64_t open_data_files();  // Of all such disks.
// Lets their files be read past a page cache of that size, while it would miss most reads. Call it before
// there are other threads.
void expect_page_cache_of(uint64_t bytes);

Result<Bytes> read_whole_file(const std::filesystem::path& path);
// Atomic and durable. Only the owner may read the result.
Status replace_file(const std::filesystem::path& path, BytesView contents);

}  // namespace varde
