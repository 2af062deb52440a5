// Files that are a series of blocks, each a 4-byte size, a 4-byte CRC-32C and a zstd frame.
#pragma once

#include "bulk/stream.h"

namespace varde {

inline constexpr size_t kMaxBlockBytes = 64 << 20;  // No more can be sent to a node.

Status write_block(const Stream& stream, BytesView content);
Result<Bytes> read_block(const Stream& stream, const std::string& path);  // An error names `path`.

}  // namespace varde
