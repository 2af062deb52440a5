// A map simple enough to be obviously right: small shapes on an integer lattice, with three numeric fields.
// It shares no code with the database that it judges.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "base/types.h"

namespace varde::check {

// Clients choose the ids of parcels only.
enum class Layer : uint8_t { roads, buildings, parcels };
inline constexpr std::array<std::string_view, 3> kLayerNames{"roads", "buildings", "parcels"};
inline constexpr std::array kLayers{Layer::roads, Layer::buildings, Layer::parcels};

struct Ref {
  Layer layer{};
  std::string id;
  auto operator<=>(const Ref&) const = default;
};

// Closed.
struct Area {
  int32_t west = 0, south = 0, east = 0, north = 0;
  [[nodiscard]] bool touches(const Area& other) const {
    return west <= other.east && other.west <= east && south <= other.north && other.south <= north;
  }
  bool operator==(const Area&) const = default;
};

struct Shape {
  enum class Kind : uint8_t { point, rising_line, falling_line, rectangle };  // A line is a diagonal.
  Kind kind{};
  Area bounds;
  uint64_t height = 0;  // The Z of every vertex. Random, so that no two writes give the same shape.
  [[nodiscard]] bool touches(const Area& area) const;
  bool operator==(const Shape&) const = default;
};

// A set of a feature's parts: bit i is field i.
using Parts = uint8_t;
inline constexpr std::string_view kFieldNames = "abc";
inline constexpr Parts kAllFields = 0b0111, kShape = 0b1000, kAllParts = 0b1111;
// Values are random below this, so a value names the write that made it. Zero is an absent field.
inline constexpr uint64_t kValueLimit = 1ULL << 40;
inline constexpr uint64_t kNull = kValueLimit;  // Only a whole feature can store it.

struct Item {
  std::optional<Shape> shape;
  std::array<uint64_t, kFieldNames.size()> fields{};
  [[nodiscard]] Item overlaid(const Item& top, Parts parts) const;
  [[nodiscard]] Parts differences(const Item& other) const;
  bool operator==(const Item&) const = default;
};
using Image = std::optional<Item>;  // Empty where the feature does not exist.
Image without_nulls(Image image);   // To merges, a null equals an absent field.
using Answer = std::map<std::string, Item>;

// In degrees. Lattice points are exact in binary, so touching is exact too.
inline constexpr double kLatticeStep = 1.0 / 128;

// What a search by distance has read. The server breaks ties in a way that the model does not know.
struct Circle {
  double x = 0, y = 0, latitude = 0;  // Its centre on the lattice, and on the earth.
  std::optional<double> radius;       // In metres, to the answer's last feature. None if it has no end.
  std::vector<uint64_t> heights;      // Of the answer's shapes. Of those on the edge, it holds only these,
  bool all_ties = false;              // or all.

  static double doubt_at(double metres) { return 1e-3 + 2e-6 * metres; }
  [[nodiscard]] double distance_to(const Shape& shape) const;
  [[nodiscard]] bool holds(const Shape& shape) const;
};

struct Query {
  Layer layer{};
  std::optional<std::string> id;
  std::optional<Area> area;
  Parts fields = kAllFields;
  Parts filtered = 0;  // These fields must be present, and in the lower half of their range.
  std::optional<Circle> circle;
  bool counted = false;      // It shows only that a feature matches.
  std::optional<Area> also;  // A second area that it must touch.
  bool drawn = false;  // As a tile, which has no stored shapes or nulls, and may show more than the area.

  // What the answer holds for a feature that has the right layer and id.
  [[nodiscard]] Image shows(const Image& image) const;
  // Whether the change clashes with this read. Filtered fields count as read.
  [[nodiscard]] bool affected_by(const Image& before, const Image& after) const;
  [[nodiscard]] bool stays_in(const Area& box) const {
    return area && box.west <= area->west && area->east <= box.east && box.south <= area->south &&
           area->north <= box.north;
  }
  // The most that the server may take it to cover.
  [[nodiscard]] Query with_all_ties() const;
  [[nodiscard]] bool concerns(const Ref& ref) const { return ref.layer == layer && (!id || id == ref.id); }
};

struct Write {
  enum class Op : uint8_t { insert, replace, update, erase, upsert };
  Op op{};
  Ref ref;  // The id of a server-made feature is filled in from the reply.
  Item item;
  Parts parts = kAllParts;  // Fewer for an update only.
  std::string if_match;

  [[nodiscard]] bool creates() const { return op == Op::insert || op == Op::upsert; }
  [[nodiscard]] bool applies_to(const Image& image) const {
    return op == Op::upsert || image.has_value() != creates();
  }
  [[nodiscard]] Image applied_to(const Image& image) const;
};

std::string describe(const Ref& ref);
std::string describe(const Image& image);
std::string describe(const Query& query);

}  // namespace varde::check
