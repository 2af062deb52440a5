// Tells a client which of its features a set lacks, in bytes that follow the size of the difference and not
// of the set. It is an invertible Bloom lookup table (Goodrich and Mitzenmacher) whose cells need no count
// and no checksum, since the client knows every candidate. See docs/reference/sync-protocol.md.
#pragma once

#include <array>

#include "base/format.h"
#include "map/feature/feature.h"

namespace varde {

std::string id_as_text(Feature feature);

using FeatureMark = std::array<uint32_t, 4>;  // Of one version of one feature.
FeatureMark mark_of(Feature feature, Timestamp version);

struct Sketch {
  static constexpr Format kFirstFormat = 6;  // In which shards make them.
  // Shards keep sketches of this width. Its many divisors let one be narrowed to nearly any that is needed.
  static constexpr uint32_t kUsualWidth = 240;

  uint64_t count = 0;
  FeatureMark sum{};
  Bytes cells;  // Three rows of little-endian words.

  static Sketch of_width(size_t width);
  // The least that suits a client with up to `missing` features beside the set's.
  static size_t width_for(size_t missing);

  [[nodiscard]] size_t width() const;
  void add(const FeatureMark& mark);
  void remove(const FeatureMark& mark);
  void add(const Sketch& other);  // Of other features. Its width is a multiple of this one's.
  // As narrow as it can be made without going below `least`, which is at most its width.
  [[nodiscard]] Sketch narrowed(size_t least) const;
};

}  // namespace varde
