#include "bulk/blocks.h"

#include <zstd.h>

#include "base/codec.h"
#include "base/hash.h"

namespace varde {
namespace {

std::optional<Bytes> read_exactly(const Stream& stream, size_t size) {
  Bytes bytes(size, '\0');
  if (std::fread(bytes.data(), 1, size, stream.get()) != size) return std::nullopt;
  return bytes;
}

}  // namespace

Status write_block(const Stream& stream, BytesView content) {
  Bytes frame(ZSTD_compressBound(content.size()), '\0');
  const size_t size = ZSTD_compress(frame.data(), frame.size(), content.data(), content.size(), 1);
  if (ZSTD_isError(size) != 0) return fail(Errc::io, "cannot compress: {}", ZSTD_getErrorName(size));
  frame.resize(size);
  Bytes block;
  put_fixed(block, static_cast<uint32_t>(size));
  put_fixed(block, crc32c(frame));
  return write_stream(stream, block + frame);
}

Result<Bytes> read_block(const Stream& stream, const std::string& path) {
  const Error damaged = fail(Errc::io, "{} is damaged or cut short, at byte {}", path, ftello(stream.get()));
  const std::optional<Bytes> header = read_exactly(stream, 2 * sizeof(uint32_t));
  if (!header) return damaged;
  const auto [size, checksum] = load_fixed<std::array<uint32_t, 2>>(header->data());
  const std::optional<Bytes> frame = size <= kMaxBlockBytes ? read_exactly(stream, size) : std::nullopt;
  if (!frame || crc32c(*frame) != checksum) return damaged;
  const uint64_t content_size = ZSTD_getFrameContentSize(frame->data(), size);
  if (content_size > kMaxBlockBytes) return damaged;
  Bytes content(content_size, '\0');
  if (ZSTD_decompress(content.data(), content_size, frame->data(), size) != content_size) return damaged;
  return content;
}

}  // namespace varde
