#pragma once

#include <array>
#include <memory>
#include <optional>

#include "base/types.h"
#include "runtime/posix.h"

namespace varde {

// Writes to a file past the page cache, which takes whole blocks. So each write repeats what precedes it in
// its first block, and fills the rest of its last block with zeros. One thread at a time.
class DirectWriter {
 public:
  static constexpr size_t kBlockBytes = 4096;

  // For a file that exists. Null if its file system has no such writes.
  static std::unique_ptr<DirectWriter> open(const std::string& path);
  explicit DirectWriter(Fd fd) : fd_(std::move(fd)) {}

  // False, with errno, if it failed. EINVAL means that the device does not take these blocks.
  bool write(uint64_t offset, BytesView bytes);

 private:
  bool read_block(uint64_t offset, char* into);
  bool write_blocks(uint64_t offset, BytesView blocks);

  Fd fd_;
  std::optional<uint64_t> last_offset_;  // Of the last block that was written.
  std::array<char, kBlockBytes> last_block_{};
};

}  // namespace varde
