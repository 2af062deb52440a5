#include "runtime/disk/direct_writer.h"

#include <fcntl.h>

#include <cstring>

namespace varde {
namespace {

// A longer write waits for the disk once for each of these.
struct alignas(DirectWriter::kBlockBytes) Buffer : std::array<char, size_t{1} << 20> {};

}  // namespace

std::unique_ptr<DirectWriter> DirectWriter::open(const std::string& path) {
  Fd fd(::open(path.c_str(), O_RDWR | O_CLOEXEC | O_DIRECT));
  return fd ? std::make_unique<DirectWriter>(std::move(fd)) : nullptr;
}

bool DirectWriter::write(uint64_t offset, BytesView bytes) {
  thread_local const auto buffer = std::make_unique_for_overwrite<Buffer>();
  while (!bytes.empty()) {
    const size_t before = offset % kBlockBytes, taken = std::min(bytes.size(), buffer->size() - before);
    const size_t filled = before + taken, padded = (filled + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
    if (before > 0 && !read_block(offset - before, buffer->data())) return false;
    bytes.copy(buffer->data() + before, taken);
    std::memset(buffer->data() + filled, 0, padded - filled);
    if (!write_blocks(offset - before, {buffer->data(), padded})) return false;
    bytes.remove_prefix(taken);
    offset += taken;
  }
  return true;
}

bool DirectWriter::read_block(uint64_t offset, char* into) {
  if (last_offset_ == offset) {
    std::memcpy(into, last_block_.data(), kBlockBytes);
    return true;
  }
  std::memset(into, 0, kBlockBytes);  // It may lie beyond the file's end.
  return TEMP_FAILURE_RETRY(pread(fd_.get(), into, kBlockBytes, off_t(offset))) >= 0;
}

bool DirectWriter::write_blocks(uint64_t offset, BytesView blocks) {
  last_offset_.reset();
  for (size_t done = 0; done < blocks.size();) {
    const ssize_t put = TEMP_FAILURE_RETRY(
        pwrite(fd_.get(), blocks.data() + done, blocks.size() - done, off_t(offset + done)));
    if (put < 0) return false;
    done += put;
  }
  last_offset_ = offset + blocks.size() - kBlockBytes;
  blocks.copy(last_block_.data(), kBlockBytes, blocks.size() - kBlockBytes);
  return true;
}

}  // namespace varde
