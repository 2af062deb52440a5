#include "catalog/state/piece_file.h"

#include "base/codec.h"
#include "base/env/known_to_block.h"
#include "base/function_ref.h"
#include "base/hash.h"

namespace varde::catalog {
namespace {

constexpr BytesView kMagic = "VardeCat";
constexpr size_t kWriteBytes = 4 << 20;  // Between syncs. A long sync would hold up the log's.

struct PieceHead {
  uint32_t size = 0, checksum = 0;
};

Status for_each_piece(const File& file, FunctionRef<void(BytesView)> visit) {
  const Error damaged{Errc::invalid, "a file of the catalogue is damaged"};
  uint64_t offset = 0;
  Bytes bytes;
  const auto take = [&](uint64_t size) -> Status {
    if (size > file.size() - offset) return damaged;
    bytes.resize(size);
    return file.read(std::exchange(offset, offset + size), bytes.data(), size);
  };
  TRY(take(kMagic.size()));
  if (bytes != kMagic) return damaged;
  TRY(take(sizeof(uint32_t)));
  for (auto left = load_fixed<uint32_t>(bytes.data()); left > 0; --left) {
    TRY(take(sizeof(PieceHead)));
    const auto head = load_fixed<PieceHead>(bytes.data());
    TRY(take(head.size));
    if (crc32c(bytes) != head.checksum) return damaged;
    visit(bytes);
  }
  return offset == file.size() ? Status(Done{}) : damaged;
}

}  // namespace

Status write_pieces(File& file, Pieces pieces) {
  Bytes gathered(kMagic);
  put_fixed(gathered, static_cast<uint32_t>(pieces.size()));
  uint64_t offset = 0;
  const auto flush = [&]() -> Status {
    TRY(file.write(std::exchange(offset, offset + gathered.size()), gathered));
    gathered.clear();
    return file.sync();
  };
  for (SharedBytes& piece : pieces) {
    if (gathered.size() >= kWriteBytes) TRY(flush());
    put_fixed(gathered, PieceHead{static_cast<uint32_t>(piece.size()), crc32c(piece.view())});
    gathered += std::exchange(piece, {}).view();
  }
  return flush();
}

bool holds_pieces(const File& file) {
  Bytes start(kMagic.size(), 0);
  return file.size() >= start.size() && file.read(0, start.data(), start.size()) && start == kMagic;
}

Status read_pieces(const File& file, Pieces& onto) {
  const KnownToBlock loading;
  return for_each_piece(file, [&](BytesView piece) { onto.emplace_back(piece); });
}

Status verify_pieces(const File& file) {
  return for_each_piece(file, [](BytesView /*piece*/) {});
}

}  // namespace varde::catalog
