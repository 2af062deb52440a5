#include "coordinator/commit/transaction.h"

#include "base/codec.h"
#include "base/effort.h"

namespace varde {
namespace {

constexpr size_t kChunkBytes = 256 << 10;

void charge_for_copying(size_t bytes) { charge(100ns + per_kilobyte(200ns, bytes)); }

}  // namespace

void PackedWrites::add(const Write& write) {
  const size_t bytes = encoded_size(write);
  charge_for_copying(bytes);
  if (chunks_.empty() || chunks_.back().size() + bytes > chunks_.back().capacity())
    chunks_.emplace_back().reserve(std::max(kChunkBytes, bytes));
  if (write.converted.geometry) {
    origins_.resize(size());
    origins_.push_back(write.converted);
  }
  places_.push_back(
      {static_cast<uint32_t>(chunks_.size() - 1), static_cast<uint32_t>(chunks_.back().size())});
  encode_to(chunks_.back(), write);
}

Write PackedWrites::at(size_t index) const {
  const auto [chunk, offset] = places_[index];
  auto write = Decoder(BytesView(chunks_[chunk]).substr(offset)).read<Write>();
  charge_for_copying(write.feature.size());
  if (index < origins_.size()) write.converted = origins_[index];
  return write;
}

void Transaction::add(Write&& write) {
  writes.size() < kLargestCommit ? writes.push_back(std::move(write)) : more.add(write);
}

const Write& Transaction::at(size_t index, Write& scratch) const {
  if (index < writes.size()) return writes[index];
  return scratch = more.at(index - writes.size());
}

}  // namespace varde
