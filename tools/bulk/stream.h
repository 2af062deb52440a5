// Files for command-line tools, where "-" names standard input or output.
#pragma once

#include <cstdio>
#include <memory>

#include "base/result.h"
#include "base/types.h"

namespace varde {

using Stream = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

Result<Stream> open_stream(const std::string& path, const char* mode);  // As for fopen.
Status write_stream(const Stream& stream, BytesView bytes);             // Also flushes.
Result<Bytes> read_stream(const Stream& stream);                        // To its end.
// The rest of `input`, in a file without a name, at its start.
Result<Stream> copy_to_temporary_file(std::FILE* input);

// Says what to do with input that is compressed with gzip, or is text in UTF-16.
Status check_first_bytes(BytesView start);

}  // namespace varde
