// A geometry's bytes within a feature. Private to this folder; docs/reference/encoding.md describes them.
#pragma once

#include <array>

#include "base/codec.h"
#include "map/geo/geometry.h"

namespace varde::packed {

// How an axis is stored: as integers with this many decimals, or one of the two values below.
using Scale = uint8_t;
inline constexpr Scale kMaxDecimals = 15;
inline constexpr Scale kAbsent = 0xfe;
inline constexpr Scale kRaw = 0xff;

inline constexpr auto kPowersOfTen = [] {
  std::array<int64_t, 17> powers{1};
  for (size_t i = 1; i < powers.size(); ++i) powers[i] = powers[i - 1] * 10;
  return powers;
}();

// Both operands are exact, so the quotient is the double that the decimal would parse to.
inline double to_double(int64_t number, Scale scale) {
  if (scale <= kMaxDecimals) return static_cast<double>(number) / static_cast<double>(kPowersOfTen[scale]);
  return scale == kRaw ? std::bit_cast<double>(number) : kNoZ;
}

struct Scales {
  Scale xy = 0, z = kAbsent;
};

struct Node {
  GeometryType type{};
  uint64_t children = 0;  // Parts if has_parts(type), else paths.
};

// A longer path is cut into subpaths of this many vertices. Each begins where the one before ends.
inline constexpr size_t kSubpathVertices = 129;

struct Subpath {
  bool continues = false;     // It is not the first of its path.
  size_t vertices = 0;        //
  const char* box = nullptr;  // A GridBox, if the path has several subpaths.
  BytesView numbers;
};

// Walks the tree in order. It never reads out of bounds, but does not look inside subpaths.
class Reader {
 public:
  explicit Reader(BytesView geometry) : decoder_(geometry), scales_{byte(), byte()} {}

  [[nodiscard]] bool ok() const { return decoder_.ok(); }
  [[nodiscard]] Scales scales() const { return scales_; }
  Node node() { return {GeometryType{byte()}, decoder_.varint()}; }

  // Stops early, and returns true, when `visit` does.
  template <class Visit>
  bool path(const Visit& visit) {
    uint64_t left = decoder_.varint();
    const bool cut = left > kSubpathVertices;
    for (Subpath subpath; ok(); subpath.continues = true) {
      subpath.vertices = std::min<uint64_t>(left, kSubpathVertices);
      if (cut) subpath.box = decoder_.take(sizeof(GridBox)).data();
      subpath.numbers = decoder_.read<BytesView>();
      if (ok() && visit(subpath)) return true;
      if (left == subpath.vertices) break;
      left -= subpath.vertices - 1;
    }
    return false;
  }

 private:
  uint8_t byte() {
    const BytesView taken = decoder_.take(1);
    return taken.empty() ? 0 : taken[0];
  }

  Decoder decoder_;
  Scales scales_;
};

// The step between two vertices mostly takes one byte or two, and no branch could guess which.
inline uint64_t read_step(const char*& at) {
  const uint64_t first = static_cast<uint8_t>(at[0]), more = first >> 7,
                 last = static_cast<uint8_t>(at[more]);
  if (last >= 0x80) return from_zigzag(read_trusted_varint(at));
  at += 1 + more;
  return from_zigzag((first & 0x7f) | last << (7 * more));
}

// Visits each vertex of a valid subpath as three numbers for to_double().
template <class Visit>
void for_each_number(const Subpath& subpath, Scales scales, Visit&& visit) {
  const char* at = subpath.numbers.data();
  const auto next = [&at](uint64_t& number, Scale scale) {
    if (scale <= kMaxDecimals) {
      number += read_step(at);
    } else if (scale == kRaw) {
      number = load_fixed<uint64_t>(at);
      at += sizeof number;
    }
  };
  uint64_t x = 0, y = 0, z = 0;
  for (size_t i = 0; i < subpath.vertices; ++i) {
    next(x, scales.xy);
    next(y, scales.xy);
    next(z, scales.z);
    visit(static_cast<int64_t>(x), static_cast<int64_t>(y), static_cast<int64_t>(z));
  }
}

Bytes pack(const Geometry& geometry);  // Requires check_shape().
// Takes any bytes, but leaves check_shape() to the caller.
Result<Geometry> unpack(BytesView bytes);
// The key of the first vertex, if there is one. Takes any bytes.
std::optional<Key> birthplace(BytesView bytes);
std::optional<GridBox> box_around(BytesView bytes);  // Likewise of all its vertices.

bool is_sound(BytesView bytes);  // Whether every walk of them stays in bounds and ends.
// The same bytes if they are sound, and otherwise those of a null geometry.
// Whatever gives stored bytes to for_each_number(), or to the functions below, takes them from here.
BytesView or_null(BytesView bytes);

bool is_one_path(BytesView bytes);                 // Takes any bytes.
bool intersects(BytesView bytes, const Box& box);  // Takes valid bytes.

}  // namespace varde::packed
