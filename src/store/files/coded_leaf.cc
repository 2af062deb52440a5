#include "store/files/coded_leaf.h"

namespace varde::storage {
namespace {

constexpr size_t kIdAndBoxBytes = sizeof(FeatureId) + sizeof(GridBox);
constexpr size_t kLongestRowStart = 8 * 10 + 2 * sizeof(uint64_t);

uint32_t size_from_end(BytesView bytes, size_t place) {
  return load_fixed<uint32_t>(bytes.end() - place * sizeof(uint32_t));
}

}  // namespace

Feature CodedLeafPacker::add(const Version& version, size_t plain_bytes, Coder& coder) {
  coded_.clear();
  const bool is_plain = version.dictionary == nullptr;
  is_plain ? coder.code(version.feature, coded_) : coder.recode(version.feature, *version.dictionary, coded_);
  coded_bytes_ += coded_.size();
  plain_bytes_ += plain_bytes;

  std::array<char, kLongestRowStart> start;  // NOLINT(*-member-init): filled as far as it is read.
  char* at = start.data();
  const auto put = [&](uint64_t& last, uint64_t value) {
    at = write_varint(at, to_zigzag(static_cast<int64_t>(value - std::exchange(last, value))));
  };
  const GridBox box = version.feature.box();
  put(last_.begin, raw(version.begin));
  if (version.end != kForever) put(last_.end, raw(version.end));
  put(last_.home, version.feature.id().home);
  put(last_.west, box.min_x);
  put(last_.south, box.min_y);
  at = write_varint(at, box.max_x - box.min_x);
  at = write_varint(at, box.max_y - box.min_y);
  at = write_varint(at, coded_.size() - kIdAndBoxBytes);
  at = write_fixed(at, version.feature.id().tag);
  at = write_fixed(at, is_plain && version.hash == 0 ? hash64(version.feature.bytes()) : version.hash);
  rows_.append(start.data(), at - start.data()).append(coded_, kIdAndBoxBytes);
  return Feature(coded_);
}

void CodedLeafPacker::finish(Bytes& packed) {
  put_fixed(rows_, std::exchange(coded_bytes_, 0));
  put_fixed(rows_, std::exchange(plain_bytes_, 0));
  std::swap(packed, rows_);
  rows_.clear();
  last_ = {};
}

size_t coded_leaf_bytes(BytesView packed, LeafShape shape) {
  return shape.head_bytes() + size_from_end(packed, 2) + sizeof(uint32_t);
}

// After the features comes their size when plain.
void unpack_coded_leaf(BytesView packed, LeafShape shape, char* into) {
  CachedLeaf::Builder leaf(into, shape);
  const char* at = packed.data();
  const auto next = [&](uint64_t& last) { return last += from_zigzag(read_trusted_varint(at)); };
  RowStart last;
  for (uint32_t row = 0; row < shape.rows; ++row) {
    const Timestamp begin{next(last.begin)};
    const Timestamp end = shape.history ? Timestamp{next(last.end)} : kForever;
    FeatureId id{next(last.home)};
    GridBox box{static_cast<uint32_t>(next(last.west)), static_cast<uint32_t>(next(last.south))};
    box.max_x = box.min_x + read_trusted_varint(at);
    box.max_y = box.min_y + read_trusted_varint(at);
    const size_t size = read_trusted_varint(at);
    id.tag = load_fixed<uint64_t>(at);
    const auto hash = load_fixed<uint64_t>(at + sizeof id.tag);
    const BytesView rest(at + sizeof id.tag + sizeof hash, size);
    at = rest.end();
    leaf.add(write_bytes(write_fixed(write_fixed(leaf.next(), id), box), rest), box, begin, end, hash);
  }
  write_fixed(leaf.next(), size_from_end(packed, 1));
}

size_t expanded_leaf_bytes(BytesView coded, LeafShape shape) {
  return shape.head_bytes() + size_from_end(coded, 1);
}

void expand_leaf(BytesView coded, LeafShape shape, const Dictionary& dictionary, Expander& expander,
                 char* into) {
  const CachedLeaf from(coded.data(), shape);
  CachedLeaf::Builder leaf(into, shape);
  for (uint32_t row = 0; row < shape.rows; ++row) {
    const Version version = from.version(row);
    leaf.add(expander.write(leaf.next(), version.feature, dictionary), version.feature.box(), version.begin,
             version.end, version.hash);
  }
}

}  // namespace varde::storage
