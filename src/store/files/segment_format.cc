#include "store/files/segment_format.h"

#include <lz4.h>

namespace varde {
namespace storage {

// What compresses is what neighbours repeat: boxes and times. A few large rows have little of that.
void pack_leaf(BytesView leaf, uint32_t rows, Bytes& packed) {
  constexpr uint32_t kFewestRows = 4;
  int size = 0;
  if (rows >= kFewestRows) {
    packed.resize(LZ4_compressBound(static_cast<int>(leaf.size())));
    size = LZ4_compress_default(leaf.data(), packed.data(), static_cast<int>(leaf.size()),
                                static_cast<int>(packed.size()));
  }
  if (size > 0 && static_cast<size_t>(size) < leaf.size() * 7 / 8) {
    packed.resize(size);
  } else {
    packed = leaf;
  }
  put_fixed(packed, static_cast<uint32_t>(leaf.size()));
}

uint32_t unpacked_size(BytesView packed) { return load_fixed<uint32_t>(packed.end() - sizeof(uint32_t)); }

void unpack_leaf(BytesView packed, char* into) {
  const auto size = static_cast<int>(unpacked_size(packed));
  const auto stored = static_cast<int>(packed.size() - sizeof(uint32_t));
  if (stored == size) {
    std::memcpy(into, packed.data(), size);
  } else {
    VARDE_CHECK(LZ4_decompress_safe(packed.data(), into, stored, size) == size);
  }
}

namespace {

[[noreturn]] void throw_damaged(const File& file, uint64_t offset, std::string_view why) {
  throw Damaged(fmt::format("the block at byte {} of a data file of {} bytes: {}", offset, file.size(), why));
}

}  // namespace

Stretch::Stretch(const File& file, Extent first, Extent last, Bytes& buffer)
    : file_(file), offset_(first.offset) {
  const size_t size = last.end() - offset_;
  if (buffer.size() < size) buffer.resize(size);
  if (const Status read = file.read(offset_, buffer.data(), size); !read)
    throw_damaged(file, offset_, read.error().detail);
  bytes_ = buffer.data();
}

std::optional<Stretch> Stretch::if_cached(const File& file, Extent first, Extent last, Bytes& buffer) {
  const size_t size = last.end() - first.offset;
  if (buffer.size() < size) buffer.resize(size);
  if (!file.read_if_cached(first.offset, buffer.data(), size)) return std::nullopt;
  return Stretch(file, first.offset, buffer.data());
}

BytesView Stretch::block(Extent extent) const {
  const BytesView block(bytes_ + (extent.offset - offset_), extent.size);
  if (load_fixed<uint32_t>(block.end()) != block_checksum(block, extent.offset))
    throw_damaged(file_, extent.offset, "wrong checksum");
  return block;
}

Directory read_directory(const File& file) {
  if (file.size() < sizeof(Footer) + kChecksumBytes) throw Damaged("a data file is cut short");
  Bytes buffer;
  const Extent last{file.size() - sizeof(Footer) - kChecksumBytes, sizeof(Footer)};
  const auto footer = load_fixed<Footer>(read_block(file, last, buffer).data());
  if (footer.format != kPlainFormat && footer.format != kCodedFormat) {
    throw Damaged(
        fmt::format("a data file has format {}, and this build reads up to {}", footer.format, kCodedFormat));
  }
  const BytesView block = read_block(file, {footer.directory_offset, footer.directory_size}, buffer);
  Result<Directory> directory = decode<Directory>(block);
  if (!directory) throw Damaged("a data file has a malformed directory");
  return *std::move(directory);
}

namespace {

template <class Entry>
void read_subtree(const File& file, const Entry& entry, uint32_t height) {
  Bytes buffer;
  const BytesView block = read_block(file, entry.extent(), buffer);
  for (size_t offset = 0; height > 0 && offset < block.size(); offset += sizeof(Entry)) {
    read_subtree(file, load_fixed<Entry>(&block[offset]), height - 1);
  }
}

}  // namespace
}  // namespace storage

Status verify_file(const File& file) {
  try {
    const storage::Directory directory = storage::read_directory(file);
    for (Bytes buffer; const auto& [layer, extent] : directory.examples) read_block(file, extent, buffer);
    for (Bytes buffer; const auto& [layer, pages] : directory.filters) {
      for (const storage::Extent page : pages) read_block(file, page, buffer);
    }
    for (const storage::Tree& tree : directory.trees) {
      storage::read_subtree(file, tree.root, tree.height);
      storage::read_subtree(file, tree.id_root, tree.id_height);
    }
  } catch (const Damaged& damage) {
    return Error{Errc::io, damage.what()};
  }
  return Done{};
}

}  // namespace varde
