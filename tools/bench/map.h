// A synthetic map: a pure function of its MapSpec, of which any small area can be computed alone.
//
// Towns of very uneven size are grids of blocks. Each block is home to one river, 14 roads and 35
// buildings, and to whatever buildings are inserted later. A feature's number names its block and its
// slot there. However it is reshaped, it stays within one block of home; only rivers reach further.
#pragma once

#include <vector>

#include "base/format.h"
#include "base/function_ref.h"
#include "base/types.h"
#include "map/geo/geometry.h"

namespace varde::bench {

struct MapSpec {
  uint64_t features = 0;
  uint64_t seed = 1;
  bool heavy = false;
  bool padded = false;  // A heavy map whose notes are so long that a feature takes 6 KB as stored.
  static constexpr std::tuple kAdded{Added{6, &MapSpec::padded}};

  [[nodiscard]] std::string_view weight() const { return padded ? "padded" : heavy ? "heavy" : "lean"; }
  bool operator==(const MapSpec&) const = default;
};

inline constexpr uint64_t kFewestFeatures = 1000, kMostFeatures = 4'000'000'000;
inline constexpr uint64_t kRoadsPerBlock = 14, kFeaturesPerBlock = 50;

enum class Kind : uint8_t { river, road, building };

// Edits stamp a feature with random numbers, which are stored in its properties. The geometry follows
// from `shape`, so a number and a revision determine a feature completely.
struct Revision {
  uint32_t shape = 0, survey = 0;
  bool operator==(const Revision&) const = default;
};

struct Town {
  uint64_t first_block = 0, blocks = 0;
  uint32_t columns = 0;  // The last row may be short.
  double west = 0, south = 0, block_width = 0, block_height = 0;

  [[nodiscard]] uint32_t rows() const { return (blocks + columns - 1) / columns; }
  // From block units, which start at the south-west corner, to degrees.
  [[nodiscard]] Box degrees(const Box& box) const;
  [[nodiscard]] Box footprint() const;  // Around everything that belongs to the town.
};

struct Block {
  const Town* town = nullptr;
  uint32_t column = 0, row = 0;
  [[nodiscard]] Box box() const { return town->degrees({1.0 * column, 1.0 * row, column + 1.0, row + 1.0}); }
};

class Map {
 public:
  explicit Map(MapSpec spec);

  [[nodiscard]] const MapSpec& spec() const { return spec_; }
  [[nodiscard]] const std::vector<Town>& towns() const { return towns_; }  // Largest first.
  [[nodiscard]] uint64_t blocks() const { return blocks_; }
  [[nodiscard]] Block block(uint64_t index) const;

  // The generated features are numbered from 0 to spec().features - 1.
  [[nodiscard]] uint64_t number(uint64_t block, uint64_t slot) const { return slot * blocks_ + block; }
  // For an inserted building, below 2^53. Different serials give different numbers, until they wrap.
  [[nodiscard]] uint64_t new_number(uint64_t block, uint64_t serial) const;
  [[nodiscard]] uint64_t block_of(uint64_t number) const { return number % blocks_; }
  [[nodiscard]] Kind kind(uint64_t number) const;

  [[nodiscard]] Geometry geometry(uint64_t number, uint32_t shape) const;
  [[nodiscard]] Bytes properties(uint64_t number, Revision revision) const;  // As JSON.
  [[nodiscard]] Bytes feature(uint64_t number, Revision revision) const;     // Encoded.

  // Visits each block with a feature that can touch the box, and says whether only its river can.
  void for_each_block_near(const Box& box, FunctionRef<void(uint64_t block, bool only_river)> visit) const;

 private:
  MapSpec spec_;
  uint64_t blocks_;
  std::vector<Town> towns_;
};

// How many blocks to the east a block's river runs. The first block's river instead leaves the town
// westwards, for the town's own width.
uint32_t river_length(const Block& block);

}  // namespace varde::bench
